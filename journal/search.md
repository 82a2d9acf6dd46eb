# Search: tantivy on disk, and recent winners in memory

## The problem

A search must answer in 20 ms on 2 million descriptions, and reflect the current winners, which change
five times a second. Most peers are never searched, and should pay nothing. Figures are from a virtual
machine at a load average above 100, on recombined passages of English film synopses.

## Freshness

A tantivy commit synchronizes several files, and an open writer holds tens of megabytes and several
threads, so a commit per search was ruled out without building it. Instead the index records the
position in the store's list of changes that it covers. Later winners are kept in memory as sorted term
hashes, hide their older documents, and are scored with the disk index's BM25 statistics. Every 4,096
of them are moved to disk. A catalog smaller than that never gets a disk index.

I assumed that scanning 4,000 documents was free. In a profile it was a quarter of the query time:
each binary search is about eight cache misses. A 256-byte Bloom filter per document makes it one.

## Ranking

One query over three fields is a conjunction of disjunctions, for which tantivy cannot skip blocks.
Three nested fields (title; title and tags; all text) make each query a plain intersection, which it
can. Common words then fill the page from the small title field, and never touch the synopses. The
index has no positions and no stored text, and takes 785 MB.

## A wrong answer that only the benchmark found

The benchmark checks that words taken from a description find something. "Bur" found nothing. I
suspected segment merges, but the disk index was right. The hashes in memory used the tier number as
the XXH3 seed, and for inputs of up to three bytes XXH3 combines seed and input by XOR: a three-letter
word in one tier collided with another in the next. The false hits outranked the true ones, and the
final check of each result then removed them all. The tier now has its own bits, and a test covers it.

## Memory of an update

Catching up with 1.7 million edits took 547 MiB. The writer queues a scoring object of about 1 KB for
each deleted term. With one set query per 1,024 deletions, catching up with 400,000 edits of a catalog
of 300,000 peaked at 133 MiB, against 112 MiB for building it. The larger case was not repeated.

## What is left

Building the index takes about 250 µs of CPU per description, half of it in tantivy's posting lists, so
the first search of a full catalog waits for minutes. Indexing titles and tags first would give partial
results sooner, but an incomplete result looks like a complete one, so the API reports progress instead.
