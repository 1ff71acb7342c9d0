# Fenced voters never returned beside the second release

- **Found by:** an independent model tester of upgrades and node changes.
- **Symptom:** after a long partition, five connected voters stayed stopped if the first ran eba8a79. An upgraded node also never rejoined a majority of such nodes.
- **Cause:** that release neither reads `fenced` nor sets `has_quorum`.
- **Fix:** under such a coordinator, fenced voters retire their Raft IDs once all five answer. Its current voters count as serving while there is a leader.
- **Cost:** none.
- **Tests:** `TestFenceEndsBesideTheSecondRelease`, with two mutants.
