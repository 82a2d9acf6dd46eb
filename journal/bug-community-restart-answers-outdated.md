# A restarted community answers before its newest holder is back

**Found by:** The models that developed the project, which listed it as a limit. A model that tested floods reproduced it on real processes.

**Symptom:** Peers that missed an edit and start before all its holders become ready with the earlier version. None shows less than it had
shown.

**Cause:** Nothing that they store or receive mentions the edit.

**Fix:** None is possible. Take two histories in which the other members went on running and then stopped: in one they saved an edit, and in
the other they did not and never return. The restarted peers see the same in both. In the second they must answer within 10 minutes, so they
answer in the first too. A wait only moves the moment. Likewise the wait for a distant ready peer in a mass return needs its limit, because
nothing proves that route.

**Test:** Expected to fail: `peers_that_restart_before_the_holders_of_an_edit_show_no_outdated_version`.
