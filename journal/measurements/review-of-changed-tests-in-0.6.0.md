# A review of the tests that version 0.6.0 changed

A model that wrote none of these changes compared them with version 0.5.0 (8198122d), or with a test's earlier form if the test is newer.
It read the changes below, and every change to an existing test, checker or mutant from b27bc1c5 to 9ffa66f8. It did not read the other changes since 0.5.0, and did not run the mutants.
"Restored" means that a wrong product passed the changed test, and fails the added one.

## Weaker

| Change | Wrong product that passed | Outcome |
|---|---|---|
| The simulator allows an interval to be [up to 5 s wider](../bugs/interval-exceeds-uncertainty-limit.md) after freezes. | One that keeps a needlessly low bound until it hears a voter that never froze | Stands. The product meets the old limit only by refusing with three healthy voters. True time must still be in the interval. |
| "killed exec and supervisor" passes `--trace`. | One whose default leaves descendants running, as the present one does | Stands, with an expected-failure test. [Tracing shortens writes](../decisions/exec-tracing.md). |
| An earlier agent must answer `NO_GRANT` under a deny rule, not `DENIED_BY_RULE`. | One that hides the reason from an agent of 0.5.0, as the present one does | Stands. That reason crashes an agent of 0.4.0, and without a context the replica treats both alike. |
| `checkDenyRules` sets `count = 0` before `destroy`. | The present provider, whose `destroy` fails if the rule is at another address | An open bug: `TestKnownIssueDestroyFailsForADenyRuleAtAnotherAddress`. The plan's check [protects rules that move](../bugs/terraform-count-lifts-deny-rule.md). |
| `TestAgentForwardsASessionStream` repeats after any retryable error. | An agent that fails its first stream with `UNREACHABLE` | Restored. It repeats only after a replica's refusal for its clock, quorum or lag, and so detects that agent. |
| `TestRecordStaysBoundedUnderShortLivedKeys` reports expiries. | One whose record grows with unexpired authorities, as the present one does | Stands. A dropped authority would be trusted again. |
| A new user with a present suspended user's nickname must be suspended. | One that suspends a stranger with that nickname, as the present one does | Stands. A rename looks the same. |
| The bound of `GetRequest` rose from 500 to 16,884 steps. | One that reads the request nine times | Restored for a request without action sets. With sets, the answer needs them decoded. |
| `TestFreezeAcrossABackwardStepIsRepaired` has a warm-up. | One that repairs nothing just after its start | Restored: `TestFreezeAcrossABackwardStepIsRepairedJustAfterTheStart`. |
| `TestLoopReleasesPendingChecks` no longer expects a refused call. | One without a limit on a connection's calls | Restored at the new limit: `TestCallBeyondTheLimitOfAConnectionIsRefused`. |
| The test of a delayed batch no longer calls `VerifyHeld`. | One that reports no takeover in format 5 | Restored: `TestRunWithoutAFenceReportsTheTakeoverOfItsLock`. |
| Two freeze scenarios sent only the lease replies of 0.5.0. | None was built | They now run with both kinds of reply. |

The guarantees are weaker in one place: the undoing of a step back counts only once every voter has answered. That costs service, and prevents a wrong allow.

## As strict or stricter

| Change | Verdict |
|---|---|
| The history checker excludes a suspended subject from `*`. | As strict: it requires the denial, and the allow after a reinstatement. |
| The checker's causes of `VALIDITY_UNCERTAIN`, and its paths of requests | Stricter |
| The simulator's probes, staged nodes and request to accept a data loss | As strict. Probes are instant and centered on true time, so the simulator tests no late probe. |
| `TestStepOfOneWitnessHidesNoLaterStepOfAll` also loses replies. The election beside an isolated leader has 1.8 s instead of 2.5 s. | Stricter |
| The scenario of three freezes includes the leader. | Stricter: the floor no longer masks the fault. |
| Mutants with a new pattern or scenario, including that of a delegator's removal | As strict: each has the same fault, and its former scenario remains. |
| "every estimate replaces the baseline" has a second edit. | As strict: a second rule now enforces the same limit. |
| The tests of `exec` have a grace period of 60 s, and also run with `--trace`. | As strict: the same causes and exit codes are required. |
| The console's "(for you)" replaces a badge. | As strict: both the note and the absence of the badge are required. |
| The removed expected failures | Each has an ordinary test with its assertion. That of a restore uses a real backup, and that of a polled session a fake `Explain`, whose answer another test requires of the real one. |
| Token revocations, past lookups, `accepted_reuses` and the scheduled deny rule | As strict or stricter. The removed assertions described the bugs. |

## Later changes

A second reviewing model, which wrote none of them, read every change to an existing test or checker from 9ffa66f8 to 8a6f8e7c. It ran only the tests of the history checker.

| Change | Verdict |
|---|---|
| The history checker [forgets a grant an hour after its revocation](../bugs/checker-keeps-revoked-grants.md). | Right for an acknowledged revoke: the manual of 0.5.0 has the same hour. **Weaker** from an hour after a revoke with an unknown outcome. A product then passed that allows after it has answered `REVOKED`, or that loses a grant which has just allowed a check. The hour of faults was verified with that checker. Restored: `TestVerifyRetentionAfterARevokeWithAnUnknownOutcome`. |
| The tests of an inactive user under a linked name are deleted with their fix. | Weaker: the present product leaves the linked certificate working. An open bug: `TestKnownIssueInactiveUserLeavesTheLinksOfItsNameWorking` covers a creation, and no test covers a rename. |
| A corrected `externalId` no longer separates a deleted user. | Weaker: a product passes that keeps two people joined, as the present one does. Stands, because the former assertion [required a wrong allow](../bugs/correction-separates-own-certificate.md). |
| The announcements in the tests of `earlycommit` have an index. | As strict. Without it, the test of a pair commit would pass for the wrong reason. A new mutant covers an append before the commit index. |
| `TestHistoryShowsTheEndByCascade` waits for the pause of the reclamation. | As strict: it requires the same gap, and the same repair. |
| A third of the replays in the test of determinism pause the reclamation. | Stricter: paused and unpaused replays must equal the same kind of recorded history. |
| `interruptedWriter` finds a removal inside an atomic write. | As strict: the run must still fail. |
| The expected failure of a killed `apply` that returns a role | As strict. The former kill was between two writes that are now one log entry, and the ordinary test kills after each of five batches. |
| More letter cases of a suspended name, more histories of an approver, and an earlier deployment directory | Stricter |
| `TestDelayedConfirmationDoesNotProlongTheLease` also runs without new connections. `TestLargeCallCompletesOnASlowLink` has default timeouts of 1 s. | Stricter: the limits are the same. |
| The expected failure of a fast host clock became `TestKnownIssueUnequalBackwardStepsGrow`. | Stricter: it keeps its case, and adds distant sites. |
| The mutant "a further jump back does not add to the step" has a new pattern. | As strict: the same fault and scenario |

## The last changes

A third model that wrote none of the changes read every change to an existing test, checker, mutant, model or CI step from 8a6f8e7c to 433780e4. It ran four mutants, which were caught. No model has reviewed its own restorations.

| Change | Verdict |
|---|---|
| The tests of `apply` in `internal/cli` pass `--timeout 2m`, and a script of `test/operations` has 20 minutes instead of 10. | **Weaker** in speed only: a product passes whose calls take over 10 s. Both are limits against hangs, and [were raised for a busy machine](../decisions/test-scheduling.md). Stands. |
| Three scenarios of elections withhold the applied hashes. | **Weaker**: their recovery no longer ran with the protocol as it ships. Restored: it now runs with and without the hashes. |
| `commitApplied` in `spec/earlycommit.pml` | As strict, but no evidence for the new step: its guard implies its assertion. Only its mutant shows something, namely that the hash is needed. |
| `TestRepeatedCampaignYieldsToALongerLog` drops appends earlier. | As strict: the same leader and term are required, and its mutant is caught. |
| Two scenarios also run without applied hashes, and one with four seeds. The simulator detects a proposal that changes after it is sent. `spec/checkprocess.pml` has the replica's own report. | Stricter |
| The history checker's retention after a revoke with an unknown outcome | Stricter |
| The removed expected failures | As strict or stricter: each has an ordinary test with its case. |
| The test of a session after a stall, and that of a console's sign-out | Stricter: one more age and a derived context, and one more token |
| Parallel tests, the fake replica's port, the builds of the mutants, and the test without both PAM rules | As strict: the same assertions |
| The steps of CI | As strict: the race tests cover the same 160 packages, and the comparison of two builds has the same script in a step of its own. |

It also compared the independent history checker, which is not in this repository, with its form for version 0.5.0 and with the manual.

| Rule that now accepts more | Verdict |
|---|---|
| The event of an atomic batch may omit ineffective removals. | **Looser than the manual was.** The omission is [deliberate](../bugs/atomic-batch-escapes-refusal-limit.md), but `docs/audit.md` promised the write as it was sent. That page now has the exception, and the rule permits it only for a batch that succeeded. |
| Requested access may be shortened after an update. | Justified, but the rule also kept accepting the revocation of 0.5.0. Tightened. |
| A write may be refused for a later write of its batch. | **Looser than the manual**, which names only later writes that succeeded or have an old ID. Tightened. `CheckBatchOrder` also counts a later write that failed, but neither of two histories had that case. |
| A removal's counts without a clock, and its retry after an hour | Justified by sentences that the manual gained in 0.6.0. The counts must be exact at one possible time. |
| The last approver of an extension may revoke. | Justified: an extension is a request of its own. |
| Suspended subjects and `*`, linked subjects, preconditions, atomic batches without a clock, shortened delegations, a watch's event for a deny rule, and another tenant's grant to everyone | Justified. Each exception is compared with the checker's model. |

In one of those histories, `Explain` twice showed an ended candidate as `VALIDITY_UNCERTAIN`, beside `ALLOWED` and `DENIED_BY_RULE`. The checker counts that as a violation, although both decisions were right.
