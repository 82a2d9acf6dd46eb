# An archive's history

An archive stored each superseded version whole, in about 1,460 bytes, and kept all filters and block indexes of its index in memory.
A year has 158 million edits, about 79 for each video.

## Disk

Measured with `store_benchmark --videos 8000 archive --count 625000`: edits that replace 18 bytes, by 40,000 members. Ranges cover the last
100,000 edits, and include the index.

| Option | Bytes per edit |
|---|---|
| Packs of at least 8 versions, never merged; uniform popularity | 410 to 497 |
| **Packs of at least 4, merged until they have 32; uniform** | 279 to 343 |
| The same with Zipf popularity | 281 to 348 |

So 300 bytes are met after a cleaning, and missed before the next. The index takes 66 to 79 of them, and the signature 64. The price is
7 to 8.7 KB written per edit in bulk, on archives only.

One delta frame for each version was estimated, not built. It must keep its video, parent and index entries, which gives 330 to 420 bytes,
and one corrupt frame would lose a whole chain. A pack refers to nothing else, so rebuilding the index and evicting stay simple.
Other peers do not pack: their history has a budget, so packing would only add writes.

The first measurement showed no gain at all, because the benchmark wrote faster than the cleaner packs. It now waits for the cleaner.

## Memory

With partitioned filters and block indexes behind a 12 MiB cache, the peak memory of a process with only the index was 31, 35, 36 and
36 MiB at 30, 60, 90 and 120 million keys. A year has about 270 million, which was not run. With 2 million videos on a busy machine, and a
cache of 16 MiB, a warm read of a winner took 24 µs against 26, and a missing id 7 µs against 5.

Tables of the earlier format have one filter that is too large for the cache, so every lookup read it again. The upgrade therefore rewrites
the index.

Partitioning doubled the time of a first download, so it now applies only to an index that has 1 GiB when it opens
([catch-up-roofline.md](catch-up-roofline.md)).
