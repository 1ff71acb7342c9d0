# The history checker expected a revoked grant to be kept until an hour after its expiry

Found by a model that verified the history of [an hour of faults](../measurements/hour-of-faults.md).

- **Symptom.** It reported 714 violations: `NO_GRANT` in place of `REVOKED`, and reads that found no grant. The first came 62 minutes after the run's first writes.
- **Cause.** The cluster forgets a grant [an hour after its revocation](../../docs/limits.md#ended-grants). The checker knew that only for grants to groups and wildcards.
- **Fix.** A single grant may also be forgotten an hour after the known floor at the first index that can have revoked it. The same history then has no violation.
- **Second fix.** A reviewing model found that the first version hid a wrong allow or a lost grant from an hour after a revoke with an unknown outcome. That hour now starts at the last allow. The history had no unknown outcome, and was not verified again.
- **Test.** `TestVerifyTime` ("forgotten an hour after its revocation", "forgotten within an hour of its revocation")
