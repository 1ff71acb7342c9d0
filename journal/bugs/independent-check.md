# The independent check of the promises

The simulator runs the production cores, but not the sockets, Pebble, the witness page, the server or the SDK.
`test/faults` checks the promises on real processes. It was written separately from the code that it tests, from
the list of promises that is now `docs/guarantees.md`.

## Design

| Question | Options | Choice |
|---|---|---|
| Which clients? | The benchmark's driver alone; or also probes that stay on one node | Both. The SDK leaves a faulty node quickly, and that node is the one whose answers matter. |
| What does Porcupine see? | Every attempt of a write, with unknown outcomes open forever; or one operation per operation ID | One operation. Each hot key has one writer that retries until it succeeds, so the model's state is the one response that a check must get. It uses no log index, on which the history checker relies. |
| How is a revoke put on exactly three disks? | Partition the other two; or kill them | Kill. `heal` ends all partitions at once, so moving a node to the other side would reconnect everything for a moment. |
| How is a disk filled without privileges? | A small file system needs a mount | `prlimit` with `RLIMIT_FSIZE` on the running replica. Its next write fails with `EFBIG`. |
| How are both timebases frozen? | `host-clock` on a paused replica applies only after it resumes | Freeze the host clock, pause the replica, then freeze the witness. |
| How many clusters at once? | One per core is the default of `go test` | One per three cores. |

## Results

The first complete run had 124 scenarios, and judged 578,971 checks and 224,226 writes with the history checker and
251,030 operations with Porcupine. It found no violation and no failure to recover. It took under 5.5 minutes on 12 cores
that other jobs also used. The quick subset took 32 s on two such cores. Nine scenarios also passed under the race
detector at a load average of about 100. Two later runs of the final 125 scenarios on newer code, with seeds 1 to 6
and 7 to 12, also passed, in 5 min 51 s and 6 min 9 s on the same cores.

A suite that passes at once proves little, so eight wrong versions were built with `go test -overlay`:

| Wrong version | Test that failed | Reported by |
|---|---|---|
| A restored disk keeps its Raft ID | `RestoreCannotResurrect…`, `RestoreUnderARunningWitness…` | The scenario's assertion |
| The cold start takes the first offer, not the best log | `ColdStartKeepsTheLastCopy…` | The scenario's assertion |
| Release does not wait for holders | `IsolatedSite…` | The scenario's assertion |
| The caller timebase is ignored | `UnobservedFreeze…` | The assertion, the history checker and Porcupine |
| `CONSISTENCY_QUORUM` uses the lease | `UnobservedFreeze…` | The assertion, the history checker and Porcupine |
| `may-freeze` is ignored | `UnobservedFreeze…` | The assertion and the history checker |
| Elapsed time from the witness counter alone | `IsolatedReplicaWithOneBadTimebase…` | The history checker |
| Elapsed time from the host clock alone | At first none | See below |

The last one survived. The test cut the node off and then started a CLI process to slow its clock, so on a busy machine the
lease could end first. With the fault first and the partition immediately after it, the history checker reports the
version, but with one violation in one of two scenarios, so this test is a weak detector of it.

## Findings

1. **Three or more restored disks are not detected.** The deployment page said that the cluster waits for an operator when
   three or more disks are old. That holds only while the witnesses still have their disk marks, and a restore usually
   includes a reboot. With all five restored on a dev cluster, the cold start ran by itself and a revoked grant allowed
   again. No protocol can tell this from a reboot of all five without state outside the nodes. The page now warns of it.
2. **Nothing reads a VM generation ID.** The replica returns its leases when its witness takes a new boot, but a witness
   that resumes from a memory image keeps its boot. The docs put memory images outside the model. [A guard](../decisions/memory-images.md) came later.
3. **The simulator compared too few applied hashes.** It skipped every summary that ended in a membership entry, because
   a cold start's entry can be lost after its founder applied it. That reason covers neither the entries of a rejoin,
   which Raft commits, nor a cold start that overwrites an applied entry. Now every summary is compared, and only that of
   a cold start's entry is not remembered. 120 seeds passed with the stricter rule.
4. **Parsers without a fuzz target:** the SDK's stream decoder, durations, batch files, operation IDs, serial numbers, stored
   log entries, node addresses, the configuration and watch cursors. Each has one now. Five seconds of fuzzing each found nothing.

## Reviews of the oracles

- `recoverDiskFailure` in the simulator turns a panic into the end of the process only if the panic's value wraps the
  injected error. After a failed write, `Disk.Entries` returns that error and Raft panics, which in production also ends the
  process without an acknowledgement. Every other panic still fails the run, so no correct test is stricter.
- One commit made the history checker accept unreleased indexes in check responses. Compared with the version before it,
  the checker now has the same rules and one more, `isReasonPossible`. Its rewritten search for an outranking grant
  reports the same cases.

## Not covered on processes

Power loss, a failed `fsync` as distinct from a failed write, a backup that is really two hours old, and a pause between two
given instructions. The simulator and the tests of `internal/storage/pebblekv` cover them. The mass expiry has 20,000 grants, and
no test measures latency during it.

## The final check

The suite ran twice after the last protocol change, with new seeds and no change to a limit, timing or workload, on 12 cores that
other jobs also used. Both runs passed all 125 scenarios.

| Commit | Seeds | Checks | Writes | Porcupine operations | Duration |
|---|---|---|---|---|---|
| `0738535` | 9001 to 9006 | 630,436 | 234,389 | 272,619 | 322 s |
| `dae4888`, which adds the SDK's coalescing of checks | 9007 to 9012 | 609,339 | 232,800 | 262,544 | 309 s |

### Changes to fault tests since `3a5e325`

| Change | Was the old test wrong? | Is the new one as strict as it can be? |
|---|---|---|
| `2cabd84`: a stale machine's disk counts as lost until its replacement is a voter | Yes. Seed 246973 on `cda0bac` lost that disk and two more. The loss is silent, so the guarantees and the membership page now describe it. | It was not: the flag was cleared only if a later fault found the replacement ready. Now its first ready view clears it. |
| `2cabd84`: the network does not duplicate proposals | Yes. `internal/replica/peer` removes a message from its queue before the write and never queues it again, and no replica forwards a proposal that it received. | Yes. Proposals are still lost, delayed, reordered and resent. |
| `2cabd84`: a second final attempt after a leader change | Yes. The refusal of a suspended caller is not recorded, so a resent write must report an unknown outcome. | It was not: any write got the second attempt. Now only that of a caller with a suspension does. |
| `af0d2bb`: the leader change scenario | Too weak: it missed a mutant. It still passes, so its replacement hides no failure. | Yes. Every write must still succeed, now also across a handover. |
| `5a2a521`: more restores and restarts; the isolated founder's write gets 1 s | Too weak | It was not, for an acknowledgement after 1 s. Now the write also runs to its timeout. |
| `262e0f5`: no service is required from the node with the faulty witness | Yes. That node is faulty. | Yes. The commit also cut the default seed count from 10 to 6, and that of the replay test from 3 to 2. |
| `d263207`: three peer tests retry their setup | Yes. The transport may drop a message that waits 1 s for a connection. | The size and back-pressure assertions remain. |

The other commits add tests or rules, rename, or share test utilities. With the three stricter rules (`dae4888`), the simulator's tests,
`test/mutants` and seeds 500001 to 501000 pass, as do the three seeds behind `2cabd84` on `cda0bac`. The run of 100,000 seeds
was on `0738535`, before these rules.

### Protocol changes

Reading them found no safety defect.

| Change | Why it is safe |
|---|---|
| Relays | Every hop is addressed to a Raft ID. Forwarded progress names the holder's incarnation. A reported released index counts only up to the applied index. Lease rounds are not relayed. |
| Ordered campaigns | `ForgetLeader` and `Campaign` change only when an election starts, and no read relies on Raft's leader lease. |
| Directory in recovery statuses | It comes from a pinned peer in answer to this incarnation, and a current replica takes it only from another. |
| Compaction bound | It only retains more of the log. |
| Urgent messages | Each uses one channel, so it is reordered but not duplicated. Raft tolerates that, and reordered proposals are concurrent writes. |

## The second check: changes since `267dbd6`

The first version, `267dbd6`, is the baseline. Each later change was read for a way to break a promise.

| Change | Promise at risk | What tests it on processes |
|---|---|---|
| Direct stream | P2 with a frozen machine; `CheckAsync` never blocks | Every stream probe now uses it. A client test fills the socket of a paused replica. |
| Its fallback to gRPC | P2 | No fault test reached `CheckStream` any more. A new probe on each node uses the SDK behind a proxy that terminates TLS. |
| `allow_pending` | P2: an unreleased decision must stay hidden | A new probe on each node |
| SDK throttle, backlog-aware watchdog | A | `NetworkLatencyFailsNoCheck`, and the steady callers of the upgrade test |
| `LAGGING`, the earlier `NO_QUORUM` | A | Every scenario requires service. They only refuse, so they cannot make an answer wrong. |
| Write window, parallel index build, list cursors | P1, P5 | `RevokingALargeTree…`, `MassExpiry…` and `CorruptDisk…`, unchanged |
| One index during an image install | P2, A | `ReplicaBehindTheLogInstallsAnImage`. Retries of one batch fill the log in 10 s; distinct grants took 68 s on a busier machine. |
| Reused memory in apply | Every replica has the same state | The comparison of versions below |
| Recovery certificate | No lost revoke revives access | `ThreeLostDisks…`, `DataLossRevivesNo…` |
| CA rotation, VM generation guard | A, P1 | Their own tests, read but not repeated under faults |

Two wrong versions show that the new probes detect something. A pending result that keeps its grant gave 115 violations in one
scenario. A gRPC stream that ignores the caller's clock gave a stale allow in `UnobservedFreeze…`.

### Finding: the throttle refused checks at an idle cluster

It took latency above the lowest round trip for a queue, and derived its limit from its own throttled rate. One client sent
10,000 checks a second for 4 s. The table has the share that failed with `OVERLOADED`, in one run of each version.

| Condition | `267dbd6` | With the defect | After `54e6bf3` |
|---|---|---|---|
| The round trip rises by 40 ms; by 80 ms | 0; 0 | 7%; 83% | 0; 0 |
| Jitter of up to 60 ms; 100 ms | 0; 0 | 5%; 81% | 0; 0 |
| All replicas pause three times for 60 ms; 90 ms | 0; 0 | 1%; 2% | 0; 0 |
| Instead, bursts of 100,000 checks | 0 | 12% | 0 |

The 125 scenarios had passed with the defect: their clients have few checks in flight, and none required that no check fails.

### Compatibility with `267dbd6`

| Test | Result |
|---|---|
| Rolling upgrade and rollback under load, with callers at three sites | No failed check, the same Raft IDs, and equal audit chains after each node |
| Cold starts and images between mixed versions, in both directions | Pass |
| 150 random logs of 300 entries, applied by both versions | The stores are byte-identical after each batch, and so are results and decisions. In two logs a `ChangedIndex` was higher, because the checkpoint cache hashes arena addresses; without that cache they are equal. |
| The old end-to-end tests and eight old fault scenarios against new replicas, and the new end-to-end tests against old replicas | Pass, except for `AcceptDataLoss`, whose change is an upgrade step, and parsers that reject the new fields of a JSON status. Those are in the old tests and the old `grantd dev`. |
| Each CLI's `status`, `doctor` and `backup create` against the other version, on a directory that the old one wrote | Pass |

Nothing enforces the upgrade step for `accept-data-loss`. By the code, an old replica would apply a new founder's entry without the quarantine.

### Changes to existing tests

| Change | As strict as before? |
|---|---|
| `ThreeLostDisks…` on processes | No. It had lost the assertion on `grants_suspended`, and tried the lost write only after the quarantine. Now each node must report the suspension and the quarantine, and decide no write of another caller. |
| `ThreeLostDisks…` in the simulator | Stricter: four refused callers, and the status of every node |
| The SDK's fake replica | No. Tests that did not name a transport moved to the direct stream, so tokens and random faults no longer ran on gRPC. Three now run on both. |
| The mutant "no barrier" has a new scenario | Yes, and the old scenario still runs. `LAGGING` hides a missing barrier after 125 ms, so random seeds first catch this mutant at seed 18 instead of seed 1. |
| `requiredPaths`, other mutants | One more required path; renames |

### Runs

All ran on 12 cores that other jobs also used. `3455616` has the product code of `45ebf59`. `d2fbc7d` changes only when a failed handover is retried, which affects no safety rule.

| Commit | Seeds | Scenarios passed | Checks | Writes | Porcupine operations | Duration |
|---|---|---|---|---|---|---|
| `75b6323`, before the new tests | 11001 to 11006 | 125 of 125 | 784,109 | 247,442 | 310,433 | 428 s |
| `ca319a7` | 11007 to 11012 | 129 of 129 | 1,159,831 | 380,879 | 616,589 | 604 s |
| `45ebf59` | 11013 to 11018 | 127 of 129 | 1,026,902 | 371,862 | 568,040 | 508 s |
| `3455616` | 11013 to 11018 | 129 of 129 | 1,021,258 | 370,665 | 566,069 | 404 s |
| `d2fbc7d` | 11019 to 11024 | 129 of 129 | 1,020,010 | 370,945 | 564,033 | 404 s |

In the two failures, Porcupine reached its timeout of 90 s without a verdict. The history checker found no violation in them, and
their histories were not saved. The search is exponential in the number of concurrent checks, and the new probes had raised that
from 15 to 25. `3455616` first removes each check that contains another with the same output, which cannot change the verdict.
It changes no limit, workload or seed. Of that commit's 387 histories of one key, five took over 5 s
without the removal, and none took over 152 ms with it.

On `45ebf59` these also passed again: the eight conditions of the throttle, 100 new random logs in both versions, the eight old
scenarios against new replicas, and a subset of the end-to-end tests against old replicas. No check of 112,833 failed during the rolling upgrade and
rollback, nor of 110,324 on `d2fbc7d`. The two new probes lengthen three scenarios on two cores from 47 and 50 s to 49 and 55 s.

## The third check: changes since `eba8a79`

The promises were P1 to P6 and A, the fault model's rows for clocks, and the three conditions under which two machines may resume from memory images.
Findings 2 to 6 came from reading the code and scripting the sequence. Tens of thousands of random seeds had reached none of them.

### Findings

Each protocol fix has a scenario, and a mutant that the scenario catches.

| # | Sequence | Effect | Fix |
|---|---|---|---|
| 1 | The host clock steps ahead by 6 s or 48 h. | The node distrusted every peer, refused checks and rejoined. | The other voters' timebases refute the step. |
| 2 | c1 syncs a revoke and resumes from a 6 s image. Site a confirms a round with a voter that has not applied the revoke, and trusts c1. | **An acknowledged revoke was lost**, with one image and no other faulty clock. If the leader counted the acknowledgement later, the log forked. | Trust needs the logs of a majority and a later entry of its leader (`recovery/coverage.go`). |
| 3 | An image resumes 50 ms after the machine granted a lease. | It was trusted 546 ms before that lease's honored time ended. No stale answer was scripted. | It is ignored for 800 ms. |
| 4 | The replicas of site a run for one tick between pauses of 1.2 s. | They took each pause for fast timebases, so a 24 s image forked the log. | A pause counts unless the witness's run time contradicts it. |
| 5 | Two images resume beside a frozen site, whose witnesses are right. | The images and the second frozen voter explained the step, and the log forked. | A voter with an unexplained step is no judge, unless all four answer. |
| 6 | An image of the second release reaches two upgraded voters. | Only T applied, whereas that release noticed 5 s. | Its time bounds are compared again. |
| 7 | Three machines freeze in turn, and the other two reboot. | All five refused the time. | Heartbeats carry the baseline. |
| 8 | An agent's parent pauses during an HTTP/1.1 write. | The call ignored `--timeout`. An existing process test found it. | The server's own limit is no longer a context deadline. |

For 1, discarding every step that the counter does not show is simpler. But a suspended machine reads the same, so a suspended site would accept an image of any age.
Three voters' counters do not suffice either: two can be images, and the third suspended too.

For 2, waiting for the logs of a majority is not enough, because the entry may be only at the leader and the image. The later entry is also meant to defeat a candidate that holds a
forgotten vote. That part is reasoned, not scripted, and `spec/continuity.pml` does not model it. A reply of the second release has no log position, so a majority with one has the weaker rule.

The fixes have three prices. With 4, a real node whose two timebases both gain over 1 s per tick can distrust its peers and rejoin. The simulator does not show
that, because its witness's run time advances continuously and not every 250 ms. In the simulator, a first form of the wait in 3 raised the time from a reboot to readiness from 0.9-1.3 s to 1.3-1.6 s. With 5, two or more
witnesses that step ahead at once while a voter is missing need `confirm-disks`, because that run is identical to the one with two images.

### The limit on freezes

After 7 was first seen, the random freeze was limited to two unrecovered machines. The second release promised that three or four frozen machines recover by themselves, and in these
runs they had heard a voter with a correct baseline. The limit is therefore removed. One case stays documented: the other two reboot before any frozen machine hears them. Every
clock then reads as after a step of all witnesses and two reboots, for which the second release promised and tested a refusal.

### What held

- Links that flap at T = 5 s stopped no other voter, and consecutive pauses of 1.5 to 7 s cost no Raft ID while a site was down.
- `confirm-disks` refused an admin, a caller without a role, and the recovery subject without a certificate.
- Twelve check replicas, two more than the witness page has links for, kept their Raft IDs through a rolling restart. After a restart of all five voters at once, some rejoined, and all were ready in 3.5 s.
- Reading the exit grace, the leader cost, early commits, retained clock evidence and the pacer found nothing. They got no new scenario, and neither did images beside agents or a machine replacement.

### Changed tests

| Change | Verdict |
|---|---|
| `MajorityOfMemoryImagesWaitsForAnOperator` | Stricter: it also requires the refusal of `confirm-disks`. |
| `resumeImageAfterLostTime` drains the network first | Harder, but it dropped the earlier timing. Both run now. |
| Seeds 1 to 4 instead of 1 | A superset |
| Four mutants that also trusted on reconnection | Weaker: no scenario failed without the disk mark alone. Their scenarios now also run with VMClock devices, and the second edit is gone. |
| The mutants of `clock/gap.go` | Each has a successor. The other edited patterns only follow the code. |
| The operator confirms only a cold start | As strict: it does not help a fenced voter. |
| One of two streams uses the check process | As strict: both paths have the same oracles. |
| A fifth of the seeds end with a partial partition | It has the existing timeout of a broken link. Those seeds have fewer other permanent faults. |
| The interceptor of the joint membership's election also drops conditional commits | The same state as before |
| `RollingUpgradeAndRollbackFailNoCheck` | As strict, from the second release. No process test now upgrades from the first. |
| The retry in `MixedVersionsOffboardThroughSCIM` | Weaker: it accepted any error for 90 s. It now retries only `UNREACHABLE`. |

The fixes masked five existing mutants. Three now name other scenarios, one names a new unit test, and `EarlierRepliesOfAnImageConfirmNoRound` also asserts that no round is confirmed.

### Runs after the last fix

They ran at `eaacc8d`, on otherwise idle machines with 8 cores.

| Suite | Result |
|---|---|
| `test/faults`, with the upgrades from `eba8a79` | All passed. 170 histories had 1,963,960 checks and 568,802 writes, and no violation. |
| The simulator's scenarios | All passed. |
| 4,800 new seeds: 1,200 with images, 1,200 with agents, 600 with groups | All passed. So had 21,200 during the fixes, also without the limit on freezes. That is too few to exclude the documented case. |
| 178 mutants | 176 were caught, and the other two after their tests were extended. |

### Review of those fixes

`image_combinations_test.go` adds images beside agents, beside a replacement, and from before a swap. All three scenarios pass, and fail if a peer is trusted on reconnection.
The third at first passed under that mutant too, until the link between its two images was drained before the resume.

Reading `recovery/coverage.go` left one doubt, which no scenario reproduces. `findRound` counts replies by Raft ID, so during a swap the two IDs of one node can count as two of the four other voters.
