# Stamps keep a peer with a full disk `syncing`

**Found by.** A model that tested the fixes of the network.

**Symptom.** After 6 or 7 restarts, or 60 of a neighbor and a pause, a peer that has missed no edit does not become ready.

**Cause.** The detection of restored block devices, which is new in this release, writes stamps, and readiness waits for all staged writes.

**Fix.** Open; none was tried. The detection stays, because it prevents wrong answers.

**Test.** Expected to fail: `current_peer_becomes_ready_on_a_full_disk`.
