# One memory image allowed a revoked grant in three ways

A model that studied confirmation found all three in the simulator. Each needs only one image, which is within the fault model.

## A forgotten report

Any replica derives a release from the voters' promises and the holders' reports. A holder's report can reach only the leader, so the other voters'
barriers omitted it. The holder's image then passed a quorum round below the released index.

| Option | Result |
|---|---|
| A promise counts a report only once its voter has received it | Not built. It adds a hop to every revoke, and version 0.4.0 would not do it during an upgrade. |
| The barrier is the voter's applied index | Safe. With disk tasks of up to 20 ms in the simulator, the p99 of a check at c1 rose from 52 to 67 ms, because c1 applies last. |
| **The barrier is the voter's own report** | Safe, because a voter's promise names its own replica. The p99 stayed at 52 ms, because reports are timed to leave together. |

The round barrier is a field of its own, so leases are unchanged. A reply of version 0.4.0 lacks it, and the holder then takes the applied index from the same reply.
Spin shows that the report alone is too low if the voter's own lease has lapsed, so the barrier includes the index at which that lease began.

The cost: a replica that applies more slowly than the others report now delays its quorum checks. It cannot tell its lag from a forgotten report.

## Repeated round numbers

An image repeated the numbers of forgotten rounds, and counted their delayed replies. The round ID now has a nonce.

| Source | Fresh after a resume? |
|---|---|
| A generator in the process | No. A mutant shows that. |
| `getrandom` | Only with a VMGenID device |
| A hash of the checks' TLS exporter values | Not for a caller inside the image, and every transport would have to supply it |
| **`RDRAND`** | Yes |
| **The jitter of 256 clock readings**, on other processors | 1,000 of 1,000 draws differed with a restored generator and clock. Its entropy was not measured on ARM, whose `RNDR` is not used. |

The nonce is in the low 28 bits of the existing field, because version 0.4.0 echoes nothing else, and a lease return needs ascending IDs. One delayed reply thus matches with a probability of
2^-28. A new message, such as a confirmation, should carry all 64 bits. An image that is taken between the draw and the publication of the view would repeat the nonce for a later check, so the replica publishes first.
Raft IDs, recovery challenges and link epochs came from a seeded generator too, and now use the same source. No real hypervisor was run.

## A stale sublease

A parent's image promised an index below the released one. If the agent was cut off since the image, it sees only a short silence. A round for each sublease
cannot help, because a round trip of 42 ms exceeds the sublease's 35 ms. A resumable replica therefore refuses the feed. Reporting "no lease" instead would
have sent each agent a useless snapshot, and told the operator nothing.

## Why the seeds missed them

The image seeds drained the network before each resume, split it only into triples, and ran no agent beside an exact image. `TestImageLinkSeeds` cuts or delays each direction of each link.

| Removed fix | Of 60 seeds: failed | With a wrong allow |
|---|---|---|
| None | 0 | 0 |
| The round barrier | 7 | 3 |
| The nonce | 8 | 6 |
| The refusal of subleases | 6 | 4 |

With independent draws for each link, 100 seeds missed the first bug. The test now also draws a state in which only the leader hears the machine.
