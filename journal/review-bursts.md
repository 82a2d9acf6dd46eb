# A burst of proposals

Of 1,800 proposals sent at once, a moderator's queue had 1,073 after 240 s. Its request rate allows all of
them in 160 s. Holders tripled the interval between offers whether or not the moderator still took edits.

| Design | Queued after 240 s (simulated, 18 members, one seed) |
|---|---|
| Backoff regardless of progress | 1,242 |
| The first request for a member's edit restarts the intervals | 1,799 |
| **Also offer all 256 held edits, not a sample of 64, once one was requested** | 1,800 |

Only a first request counts. A moderator requests, and then drops, the edits of an author whose share is full at every offer,
which would otherwise never back off. Guests' edits keep their backoff, which bounds the cost of an attack.

That was not enough. After an unrelated change shifted the random numbers, the same test queued 1,713: a holder whose offers met the
exhausted request rate four times in a row had backed off to 243 s. It cannot tell that silence from a moderator that has every edit. A
holder of 16 edits or more now keeps an interval of at most 27 s for 10 minutes, while it reaches a moderator.
On 24 other seeds, all 1,800 are then queued within 240 s.
