# Sync leases

## The problem

A voter that resumes from a young memory image can [undo a revoke](../bugs/young-image-undoes-revoke.md), and no node can detect that image.
The other voters must therefore refuse in every state that it could have caused. This file is about refusing in as few as possible.
[The protocol](../../docs/contributing/protocol.md#sync-leases) has the rules.

## Options

| Option | Result |
|---|---|
| Always four of five voters | Needs no clock, but survives the loss of neither large site. |
| Four of six voters | Costs no availability, but the deployment has five. |
| A durable record that two voters are excluded | The image can precede it. Only time separates `{b1, b2, c1}` from `{a1, a2, c1}`. |
| A lease by which each voter promises to clear nothing that another lacks | Prototyped earlier by another model, whose numbers these are. It gated only the release, so an image of under 1 s lost committed entries and forked the log in 16 of 40 seeds. Each silent voter stalled writes for 1.1 s, and 21 of 175 simulator tests failed. |
| **Four voters, or three with leases against their rivals** | Chosen. It gates votes and commits too, so no log forks. Committed entries are then unique, and a barrier needs a term and an index but no hash. |

The chosen rule needs no clock while four voters work, and mixes with voters that cannot resume, because each message says whether its sender needs it.

## What the model and the seeds changed

| Found by | Flaw | Change |
|---|---|---|
| `synclease.pml` | A leader combined the machine's acknowledgement from one pin with the others' from a later pin. | The pin ID |
| Reasoning, then the model | An image can claim an expiry while a read lease that it has forgotten still runs. | A new pin releases nothing for 410 ms. At first that also delayed votes and commits, which the model shows to be unnecessary. |
| `TestSeeds` | A leader with a hung disk never completed a handover, because Raft did not see the successor's acknowledgement. | The node sends that message itself. |
| `TestSyncLeaseSeeds` | In about 1 of 200 seeds, a racing check waited over 3 s after two faults. | Holders return their leases, a voter that does not hear its grantor gets none, a slow voter counts as responsive again only after 1.2 s, and no election or handover replaces one pending pin by another. |
| `TestSyncLeaseSeeds` | A candidate pinned a triple after a split vote, or while its fourth vote was in flight. Two of its members then failed, and the three healthy voters waited. | It waits three rounds, and campaigns once more after a refusal. |
| Reasoning | A voter that returned was ready before its leases were restored, so the next two faults could stop the cluster. | It refuses calls until then. |
| `TestYoungImageSeeds` | An image relayed old states, so two voters followed it. | A state counts as recent only if it answers a request of the last second. |
| `TestYoungImageSeeds` | A leader's image left two versions of an unreleased entry, and the cold start asked for `accept-data-loss`. | A tail that its node has never cleared yields. |
| `TestYoungImageSeeds` | [An image reused request IDs.](../bugs/image-reuses-request-ids.md) | |

## Costs

One write in the simulator, with round trips of 30, 42 and 75 ms between the sites. Each figure is one run of `TestLossOfTwoVotersStopsNoCheckAndStallsWritesOnce`, in which no check fails.

| Event | With sync leases | With VMClock devices, which need none |
|---|---|---|
| None | 135 to 145 ms | 110 to 115 ms |
| One voter loses power | 835 ms | 790 ms |
| One replica crashes | 160 ms | 125 ms |
| Site a or b loses power | 1.6 s | 820 ms |
| Both replicas of site a crash, or both of the leader's site | 1.6 s | 130 ms; 575 ms |
| Two disks hang | 1.7 s | 1.0 s |

The back-off of read leases does not apply to sync leases, so a site that keeps failing stalls writes each time. Throughput and CPU time were not measured.

Three voters now wait for a fourth or an operator in these cases. Each is what they would see of an image.

- One of them is silent for about a lease before their pin is complete.
- They are the first three to return from an outage that began while four or five served.
- They are not the pinned triple, and the members of that triple who could vouch for them are gone. This wait is not always necessary: a triple that shares two voters with the pinned one would be safe while those two stay connected.

The seeds still require service from any three healthy voters. A [handover](../bugs/site-link-excludes-healthy-voters.md) avoids the pins that made them end in the third case.

## Limits

- The rule covers one image. A second resume before the first has been exposed or has caught up counts as a second image, and so does a replaced machine that still runs.
- A leader's image can still append a second version of an entry. If voters that hold either version have restarted, the cluster stops for an operator. It gives no wrong answer.
- If the disks of two members of a pinned triple hang before the excluded voters are back, writes wait until one of those disks works. Once both replicas are stopped, `confirm-disks` also ends that wait.
  A cold start beside two hung disks was rejected on paper. Neither stores its retirement, so those two and one memory image of the third would again be the pinned triple, and could commit beside the new membership.
- `continuous` machines have no sync leases. They are declared never to be paused, so they keep their timing.
