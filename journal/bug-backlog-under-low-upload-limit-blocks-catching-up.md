# A backlog of own edits under a low upload limit blocks catching up (open)

**Found by.** A model that tested overload on real processes. It occurs in an earlier build too.

**Symptom.** A peer with `upload_limit` at 16 KB signed 330 or 800 edits of 2 KB in a partition, while the others added 50 descriptions. A minute after the partition and a restart,
it had none of the 50, and few of its own edits became `saved`. With 330 edits, it caught up within 15 s without a limit, and within 45 s at 64 KB.
At 16 KB, a member with 800 edits took 511 s, and a guest with 330 took 375 s. With 0.4.0 the member took 15 s in 3 of 3 runs, but the guest stalled too.

**Cause.** Inferred from the metrics, not traced: the peer queues custody requests at a multiple of the limit (`MAX_REQUESTS_PER_LINK` is 256).
They time out and are sent again, and its sync pulls fail.

**Fix.** None, and none was attempted.

**Test.** `author_with_a_low_upload_limit_and_a_backlog_catches_up_within_10_minutes` is expected to fail: at 8 KB/s with 330 edits, the peer has none of the 50 after 600 s.
The simulator caps both directions; without a backlog, the peer catches up. The result depends on the exact schedule, so another change can make the test pass without a fix:
with 200, 500 and 800 edits, the peer caught up within 3, 5 and 2 minutes.
