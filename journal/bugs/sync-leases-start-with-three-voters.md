# With a site down, a change to `may-freeze` stops the cluster

**Found by** an independent model tester of the core. **This bug is open.**

**Symptom.** A `continuous` cluster served without site a. The replica of c1 restarted under `may-freeze`, as `doctor` advises after a freeze. The three voters then waited for a fourth.

**Cause.** No voter grants [sync leases](../decisions/sync-leases.md) until one is resumable. The three therefore have neither leases nor a pin, and a new lease counts only once a second member of the rival triple grants one.

**Some such refusal is necessary.** Let c1 restart under `may-freeze` just as sites a and b lose contact, and take an image of it before it hears any voter.

1. If site a is dead, availability requires `{b1, b2, c1}` to acknowledge a revoke after some time T.
2. If site b is dead, and c1 is frozen for T at the moment of the image, availability requires `{a1, a2, c1}` to answer a check.
3. Let both sites live. c1 runs as in 1 with site b, and then resumes from its image and meets only site a.

Site b cannot tell run 3 from run 1, and neither site a nor the image can tell it from run 2. The check in run 3 thus allows a revoked grant.
The image follows the change of settings, so P2 covers it, and one of the first two runs must refuse. The lease tables are equally empty in both, and in the tester's run. Any rule on those tables that lets the tester's three serve admits both triples.

**What that does not prove.** The tester's three had already served alone. A protocol that recorded this could let them continue, and refuse only their rivals. Neither option was built:

| Option | Objection |
|---|---|
| Leases and pins in every cluster | `continuous` clusters would run a protocol that they need only for this change. |
| Derive a pin from the triple that served last | Two rival pairs can each remember serving last with c1. That needs a new rule and a new model. |

**What changed.** `status`, and through it `doctor`, names the start of the leases as a cause, beside the ways out: a fourth voter or `confirm-disks`.
The advice for `freeze_detected` and the manual require four ready voters for the change. A return to `continuous` also ended the wait in the tester's run, but is not advised, because the machine has then forgotten its freeze.

**Tests.** `TestSyncLeasesThatStartWithThreeVotersWaitForAFourthOrAnOperator`, `TestSyncLeasesThatStartWithFourVotersOutlastTheLossOfOne` and `TestAdviceAfterAFreezeRequiresFourVoters`.
`TestKnownIssueStartOfSyncLeasesStopsThreeVoters` is expected to fail.
