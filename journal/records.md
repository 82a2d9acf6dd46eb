# Record format

## Decisions

- **postcard, made canonical by a length check.** Padded integers and trailing bytes are its only freedoms, and
  both lengthen the input. A second codec written by hand would have been the alternative.
- **The catalog is keyed by a 128-bit hash of the video id.** Authors choose ids, so ranges and prefixes of the ids
  could be as unbalanced as an attacker likes. 64 bits was the first plan. But a second preimage against any of
  2 million videos then takes only 2^43 hashes, and would let an ordinary edit displace another video's fix.
- **Survivors are separate records.** A roster that lists a removed moderator's surviving records could reach
  megabytes. Lists of 1,000 ids that apply in all later terms need no copying from roster to roster.
- **The owner is always a moderator,** so a new community needs no roster, and cannot lock itself out.
- **Batch verification derives its coefficients from the batch.** The protocol crate then needs no source of
  randomness for it, and a simulation stays reproducible.
- **The protocol reads the store synchronously, and writes asynchronously.** A write is visible to the protocol at
  once and to users after fsync. On a full disk it stays staged, so there is no failed write to undo.
