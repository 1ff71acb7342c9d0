# Review of the lease exchange, link epochs and test changes

This is an independent check of the commits from 2429e86 to 6a03d80, and of fe0aedf. It compared them with [the guarantees](../../docs/guarantees.md):
durable writes (P1), linearizable checks (P2), validity over the whole interval (P3), refusal without clock evidence (P4), repeatable outcomes (P5),
the time floor (P6), service by any three voters (A), the audit log's retention, and the three conditions for memory images.

## Faults found

| Fault | Fix | Test |
|---|---|---|
| **A memory image formed a majority and allowed a revoked grant**, although it met condition 3. | See below. | `TestImageThatWasHeardAfterARebootFormsNoMajority` |
| The check process dropped the start of a leaf certificate if it was the Unix epoch, because gob omits a pointer to zero. By reading, a reused subject's former certificate then authenticates under a renewed authority. | The caller is forwarded as protobuf. | `TestForwardingKeepsAnOptionalZeroOfTheCaller` |
| Two fault tests could not start a replica on machines whose ephemeral ports begin at 16384. | A dev cluster reads that range. | `TestPortsEndAtTheEphemeralRange` |
| CI always skipped `TestReplicasUpgradeBesideTheirOldWitnesses`, because its name did not match the upgrade step's pattern. | A wider pattern | It passes. |
| No seed had a bulk load, so no random fault met the new rules for reports and lag. | `-bulk-load` | `TestSeedsWithABulkLoad` |

### A reboot hid the round trips from an image

Site a is cut off, an image of c1 is taken, and c1 acknowledges a revoke with site b. Then b1 or c1 reboots, and the two exchange heartbeats for a second.
The image resumes, hears one heartbeat of b1, and afterwards only site a. Three of four cases forked the log, and one of them had 792 violations in its history.

| Rebooted | Clocks of the image | Before the fix |
|---|---|---|
| b1 | Advanced | Detected: the image adopted b1's new epoch, and then saw a skipped value. |
| b1 | Stopped | Missed: the link seemed to be in use, so the image ignored the new epoch. |
| c1 | Either | Missed: a message for a higher epoch of its own at most interrupted the link. |

I first suspected the fix of seed 34590. That only ignores a message, which equals its loss, and the gap is as old as the link counter. My next guess, that a reboot of b1 is undetectable, was wrong too.

A node now takes itself for an image if a message has one of its epochs, a higher value for the other, and a counter of two round trips. Each node adopts only higher epochs,
so those round trips came after its own. One heartbeat would not suffice, because a delayed one of an earlier boot can supply it.

A false detection marks a good disk as old, and nothing tested for that. `spec/continuity.pml` now asserts it for one reboot, and a seed fails on any detection in a run without a second machine.
A second machine with a node's keys can also trigger the rule. Detections for each image fault rose from 1.17 (3,000 seeds with a bulk load) to 1.43 (4,000 without).

Two cases remain, and condition 3 now names them. A voter that reboots after the round trips has forgotten them. If both machines have rebooted, both epochs are random,
and the message looks like the delayed one of seed 34590. Both are instances of the undetectable image, which must be under 5 s old or have concealed its gap.

## What held

These verdicts come from reading, and from the runs below.

| Change | Reason |
|---|---|
| Pre-votes, receipts, the handover from a slow disk, the back-off, the pacer | They change when something is sent or refused, and no proof of an answer. |
| Coverage during a swap | It counts fewer replies than before. |
| Package `exchange` | It equals the old code. The loaded index moved from `GetReadIndex` to its caller. |
| Reports in a bulk load | They only lower the limit that subleases set. A hung holder can now stall writes for 0.8 s under either host clock. |
| Refusal of the first release | eba8a79 sets every field whose fallback was removed. |
| The SDK's heartbeats | An older anchor can cost a quorum round, but hides no freeze. |
| `applyTransaction`, `Restore`, `Open`, `ReportRemovals`, `AdmitImport`, `ExecuteDerivedWrite` | They equal the old code. `AdmitImport` now recognizes a membership by an interface, which a grant would match if it gained a field `member_group`. |
| The hint `--operation-id`, `recover accept-time`, the witness's counter | They equal the old code. |

## Changes to existing tests

| Change | Verdict |
|---|---|
| 128 tests gained the tag `integration` | CI runs each. Those outside the simulator also keep the race detector. |
| A cluster gets four cores instead of three | As strict: no limit, workload or seed changed. |
| The history checker verifies the reason of a denial through groups, and the whole result of a retry | Stricter |
| `TestExpensiveChecks` | Stricter: it no longer retries. |
| Mutants and timing rules | They follow moved code, and none was removed. |
| Tests of the check process wait for a lease before they pause the replica | As strict. Each failed attempt was another pause, so the new back-off never ended. |
| Session tests repeat a set-up that overran its grant, and a start that the cluster could not decide | Weaker in "sessions start throughout a takeover", whose subject is that start. Restored there. |
| `TestGrantorMeasuresLagInLogProgress` uses the shorter lease | Weaker for `may-freeze`, whose bound rose by design. `TestHungHolderIsRefusedOnceASilentOneWouldHaveExpired` asserts the new bounds. |
| `TestFloodHoldsNoOtherCallerAndThenIsPaced` expects a smaller window for revocations | As strict: it is still exact. |
| Cases for the first release's messages were removed | They went with that code. |
| `TestMessageOfAnEarlierBootCostsNoTrust` | Changed by this review. Its two messages had one higher epoch and a current counter, which now proves an image. It has five possible headers instead, and still catches its mutant. A second reading agreed: a node that completed two round trips under an epoch has adopted it, so only an image can receive the old headers. |

## Runs

All ran on machines with eight cores. The fault suite is `test/faults` with the tag `integration`, and eba8a79 as `-previous-executable`.

| Commit | Run | Result |
|---|---|---|
| 65dde48, with the new workload | 3,000 seeds with a bulk load, 1,000 of them with agents | No failure |
| 871526a | Fault suite | 74 of 77 passed. Two failed on ports, and one on the back-off. |
| b9f9ec6 | Fault suite | All 77 passed. Its 170 histories have 1,700,490 checks, 557,013 writes and 103,812 reads, and no violation. |
| 6a03d80 | Fault suite | 76 of 77 passed. Its 169 histories have 1,847,509 checks, 563,370 writes and 109,013 reads, and no violation. |
| b9f9ec6 and 6a03d80 | The simulator's 177 tests | All passed. |
| 6a03d80 | 100,000 plain seeds; 5,000 each with agents, groups and images; 4,000 with bundles; 2,000 new ones with a bulk load | No failure, in about eight minutes on 256 cores |

The failure at 6a03d80 was `TestMixedVersionsKeepTheRulesOfThePreviousFormat`. A replica found its port in use at the first start, before any fault.
That cluster is started by eba8a79, which lacks the fix for ports. One repetition passed.
