# A token's renewal made the SDK forget that a replica was silent

An independent model tester of the connectors found it.

- **Symptom.** If the caller's site was paused within 3 s of a renewal, unary checks took up to 1.9 s instead of 0.1 s, and sessions ended as late.
- **Cause.** The superseded stream cleared the replica's stall when it closed. Its watchdog and that of its successor could do the same.
- **Fix.** Only an answer, or the end of the current stream, ends a stall. It has no cost.
- **Test.** `TestRenewalOfTheStreamKeepsTheStallOfItsReplica`.
