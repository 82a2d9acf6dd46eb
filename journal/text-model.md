# A trained text model on the wire

## Problem

Text was half of a push's message, and most of it came from the 6% of edits that are new videos or rewrites. zstd cannot
learn a language from 2 KB, and insertions of a few words went uncompressed. Each hop decodes a push before it
forwards it, and a hostile neighbor chooses the input.

## Options

All were trained on the same [29 MB in 28 languages](../crates/bifrost-text/model/README.md), and measured by
`experiments/dictionary/src/bin/text_models.rs` on one held-out document of 2 KB per language. Times are for encoding,
from single runs on a machine with three runnable threads per core.

| Option | Bits per byte: mean, English | ns per byte | Start-up | Data |
|---|---|---|---|---|
| zstd level 9 | 4.12, 4.36 | 50 | none | none |
| zstd level 19 with a dictionary | 3.32, 3.31 | 1,700 to 2,300 | 2 s for the encoder | 3 MiB, and a private index |
| PPMd order 4, primed with 0.9 MB | 2.99, 2.39 | 110 | 0.1 to 0.3 s | up to 8 MiB, private |
| PPMd order 6, primed with all text | 2.42, 2.04 | 400 to 800 | 10 to 15 s | up to 256 MiB, private |
| **Static logistic model** | **2.62, 2.10** | **180** | **none** | **3 MiB, shared** |

PPMd changes its model as it codes, so each push would also need a copy or an undo log, which the library lacks. That
misled my first comparison: on 100 KB per language the small PPMd appeared to win, 2.58 against 2.68, because it
was learning the measured text.

## Design

Seven contexts each select a row of 16 bytes for each nibble. The rows hold logits that were trained together, so
predicting is a vector addition, with no mixer and no writes. A match model adds what the base and the text so far
contain. Rows go to the contexts that reduce the loss most: a table 43 times as large reached 1.98 bits per byte in the
first epoch, against 2.16.

The arithmetic coder is our own, because the format depends on its exact bytes, and because a typical delta has
about a dozen bytes, so it must end on a single byte and have no trailer.

Decoding an insertion of 40 bytes takes 16 to 21 µs, and a film plot of 2 KB 450 to 550 µs, with warm caches on the same
busy machine. Predictable text would let a few bytes cost milliseconds, so a delta may insert at most 8 times its size,
and the link's quota pays for that. At first I charged zstd bodies too, and a simulated flood of large edits then delayed an
honest edit. The answer to a request for a whole edit uses zstd, since any neighbor can ask for it. A catch-up batch uses the
model only up to 384 bytes of text per signature, which keeps 20 Mbit/s at about one core (calculated).

## Result

Simulated on the ring, with control traffic unchanged: `bifrost-sim run --peers 1000 --catalog-size 20000
--duration-s 120 --corpus FILE --seed N`, on film plots. The last three rows have `--peers 250` and seed 1. A push includes
38 bytes of packet headers. The gains include about 6 bytes from [packing.md](packing.md#second-round).

| Workload | Push before | Push after | All traffic before | All traffic after |
|---|---|---|---|---|
| Typical, seeds 1 to 3 | 269, 239, 258 | 205, 188, 197 | 373, 344, 353 | 301, 285, 285 |
| Rewrites | 1,138 | 698 | 1,284 | 806 |
| Incompressible, 2,048 B | 1,898 | 1,895 | 2,168 | 2,165 |
| Typical, in the generator's synthetic languages | 251 | 237 | 339 | 329 |

On real processes, 35 online for 120 s, one run each on the busy machine: 379 to 304 bytes per edit, 0.51 to 0.57% of a
core, and the same private memory. The p50 of staleness stayed at 53 ms, and the p99 rose from 96 to 100 ms. An author
then still encoded each edit two or three times; it now does so once. The executable grows by 3.3 MB. The simulator decodes
each push once per thread, and takes 3 to 7% more CPU time.

Together with the concurrent changes to control traffic, at commit `0d768a0`, all traffic is 282, 269 and 264 bytes per
typical edit on the ring, and 348, 328 and 347 with `--network internet` (simulated). A second pair of real runs gave 387
bytes before and 304 at that commit, with a p99 of 96 and 95 ms.

## Limits

English has about half of the training text. Most other languages have 250 KB of news, and gain less. The corpus has
hardly any URLs or emoji. Scripts outside it fall back to zstd or, for a few words, to raw bytes.
