# The seeds of version 0.6.0

These 8,595 new seeds of `TestSeeds` ran with the protocol, the simulator and the history checker of c5b85e33, which is the last change to the protocol. The other packages were those of its ancestor 3580e0e1, so the run precedes later fixes to the state machine.
**None showed a wrong allow, a wrong denial, a lost write, a panic or an interval that misses true time.** 37 failed through a long wait or a wide interval: 34 of the 1,035 with distant sites, and 3 of the other 7,560.

    go test -c -o sim.test ./internal/dev/sim
    ./sim.test -test.run '^TestSeeds$' -first-seed 71000000 -seed-count 92    # likewise for each range, with its flag

| Family | Ranges | Seeds | Failures |
|---|---|---|---|
| Five voters | 71000000-71002391, 71009384-71009475 | 2,484 | 1 |
| `-groups` | 72000000-72000269, 72001000-72001029 | 300 | 0 |
| `-bundles` | 73000000-73000188, 73000700-73000720 | 210 | 0 |
| `-policy` | 74000000-74000053, 74000200-74000207 | 62 | 0 |
| `-confirmers` | 75000000-75000404, 75001500-75001544 | 450 | 1 |
| `-bulk-load` | 76000000-76000107, 76000400-76000415 | 124 | 0 |
| Agents | 1071000000-1071001079, 1071004000-1071004119 | 1,200 | 0 |
| Extended faults | 2071000000-2071001559 | 1,560 | 0 |
| Six voters | 6071000000-6071001169 | 1,170 | 1 |
| Five voters at distant sites | 5071000000-5071000539, 5071002000-5071002059 | 600 | 19 |
| Six voters at distant sites | 9071000000-9071000404, 9071001500-9071001529 | 435 | 15 |

31,000 seeds were planned, but the machine was overloaded and the run was suspended for a while. 14 batches reached their timeout of 20 minutes. Two of those were run again and passed, and the others do not count.

## Intervals that are wider than `max_clock_uncertainty`

The checker prints only the first 20 violations, so each of these seeds was run again without the check of the width. None had another violation of the history.

| Seed | Cause | Test, after `TestKnownIssue` |
|---|---|---|
| 71001140 | [The only correct baseline was not saved](../bugs/lagging-baseline-widens-intervals.md#the-only-correct-baseline-was-not-saved), and that of a frozen voter remained. The width was 2.7 s. | `UnsavedBaselineLeavesOnlyThatOfAFrozenVoter` |
| 5071002027 | [Distant voters did not repair a small lag](../bugs/lagging-baseline-widens-intervals.md#distant-voters-do-not-repair-a-small-lag) after a freeze. The width was 604 ms. | `DistantVotersDoNotRepairABaselineThatIsSlightlyBehind` |
| 6071000167 | [Old evidence raised the limit](../bugs/old-evidence-raises-width-limit.md) after two freezes. The width was 521 ms. | `OldEvidenceAfterAFreezeRaisesTheLimitOfTheWidth` |

## Checks that waited for over 3 s

Each of these waits followed a fault of two voters or their links, and [service returned by itself](../bugs/long-stalls-after-two-faults.md). A check times out after 8 s. Of the 34 distant seeds, 32 have a round trip of 400 ms, and two have at most 230 ms.

| What the check waited for | Count | Longest wait | Seeds | Tests, after `TestKnownIssue` |
|---|---|---|---|---|
| An election at distant sites | 15 | 5.0 s | 5071000040, 5071000090, 5071000145, 5071000197, 5071000247, 5071000270, 5071000386, 5071000391, 5071000481, 5071000508, 9071000161, 9071000169, 9071000234, 9071000246, 9071000327 | `DistantElectionAfterTwoPausesStallsWrites`, `DistantElectionBesideABrokenLinkStallsWrites` |
| Such an election, and then a handover | 11 | Timeout | 5071000085, 5071000124, 5071000146, 5071000263, 5071002058, 9071000047, 9071000137, 9071000284, 9071000366, 9071000398, 9071000399 | Those of the election and of the handovers. None shows both together. |
| A handover to a better connected voter | 4 | 3.9 s | 5071000105, 5071002037, 9071000068, 9071000286 | `DistantHandoverInAPartialPartitionStallsWrites` |
| A handover by a leader with a hung disk or a faulty witness | 2 | 3.6 s | 5071000242, 9071000212 | `DistantHandoverOfAFaultyLeaderStallsWrites` |
| A pin under sync leases, with no change of the leader | 1 | 3.0 s | 5071002027, which also has a wide interval | `DistantPinBesideAFastHostClockStallsWrites` |
| An election of 12.7 s, in which a stale process raised the term and the votes then split twice. A write failed with `NO_QUORUM`. | 1 | Timeout | 9071000384 | `SplitVotesAtDistantSitesStallWrites` |
| At nearby sites, a candidate whose pin needed a slow timebase | 1 | Timeout | 75000129 | `CandidateWhosePinNeedsASlowTimebaseStallsWrites` |

**What nobody analysed.** A script assigned the 32 seeds of the first four rows by the elections, handovers and pins that each trace logs during its longest wait. A model read those events, but not the seeds' messages.
It is therefore unknown why 11 of the 26 elections needed more than one term, and why 5071002037 stalled for 2.6 s after its handover.

## Comparison with d8b82177

d8b82177 precedes the last three changes to the protocol. Such a change alters what a seed does, so the rates are comparable and single seeds mostly are not.

| Seeds | Failures at d8b82177 | At c5b85e33 | At both |
|---|---|---|---|
| 5071000000-5071000539 | 16 | 16 | 2 |
| 9071000000-9071000259 | 6 | 8 | 5 |

The distant waits are thus older than those changes, and their rate shows no difference in a sample of this size. 5071002027 has wide intervals at d8b82177 too. So has 5071000521, which passes at c5b85e33 and was not analysed.
71001140, 6071000167 and 75000129 pass at d8b82177, which does not show that their causes are new.

## Earlier runs

1,002 seeds of all families ran at c4703581 and with the fix for a [returning voter](../bugs/returning-voter-ends-covered-step-back.md). None gave a wrong answer, and six failed.
The run above did not repeat `TestStepSeeds`, `TestImageSeeds`, `TestSyncLeaseSeeds`, `TestResizeSeeds` or `TestHungColdStartSeeds`, of which those runs had 120, 60, 60, 50 and 50 seeds.

| Seed | Failure |
|---|---|
| 8300112 of `TestStepSeeds` | [Unequal steps back grew](../bugs/unequal-steps-back-grow.md). |
| 9008400002 | [A cold start did not wait for a distant link](../bugs/cold-start-omits-distant-link.md), which is partly fixed. |
| 5008300114 and 9008300011 | Checks waited 4.3 s for a handover and 3.3 s for an election, each in a partial partition. |
| 9008400005 and 9008400009 | Checks waited 3.1 s and 4.1 s. Nobody analysed the traces. |
