# Download and disk caps

Users ask for hard limits on traffic and disk. There was an upload cap and a history budget, but a first download took
the whole link, and nothing bounded the store as a whole. The alternatives were rejected by reasoning, and not built.

## Download

| Option | Outcome |
|---|---|
| Read the `Bulk` stream slowly, so that QUIC's flow control holds the sender | A window of megabytes per link passes uncapped, and the protocol would take the delay for a stalled neighbor |
| Count all received bytes, and delay requests | A neighbor that floods the peer could then stop its catch-up |
| Count the responses to pulls, and delay requests | Chosen. Pulls are all that can fill a link |

The trap is the `syncing` state. It gives up on a partner after seconds without progress, so a paced peer could have
become ready while it was behind. A paced pull therefore counts as progress, like one that waits for the store, and
keeps its turn unless it has wasted a megabyte. The simulator test requires a current catalog at the moment of
readiness. A pull that only compares fingerprints never waits.

## Disk

The cap lowers the history budget to what the other files leave. They are measured by listing the directory once a
second, not estimated, so the search index and a running compaction count too.

- History keeps a sixteenth of the other data. At a budget of zero the cleaner would copy a whole segment to free one frame.
- Commits wait for the configured history budget, as before, but never for the cap. A small cap must not delay edits.

Wrong guess: the first trial rewrote 50,000 descriptions four times at one peer under a cap of 120 MB, and ended at
353 MB, of which history was 41 MB. Those were the peer's own edits, which the first promise keeps for good. The cap
yields to that, so the status reports the excess.
