# The takeover from an agent of version 0.5.0 fails callers for up to 100 ms

**Open.** A model found it by updating agents under load. It gives no wrong answer, and occurs once on each machine.

- **Symptom:** 61 and 110 connections failed with `ENOENT` in two runs of five updates. The SDKs retry, but nginx does not.
- **Cause:** the earlier agent unlinks the public path at its exit, although that is now its successor's link. The successor restores it at its next poll.
- **Attempt:** none. The unlink is in the released program, so the successor could only shorten the gap.
- **Test:** `TestKnownIssueEarlierAgentUnlinksThePathOfItsSuccessor` is expected to fail.
