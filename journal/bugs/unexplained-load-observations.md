# Eight observations under load without a proven cause

The models that ran the load tests recorded them. None showed a wrong answer. The runs of comparison are on one machine, mostly [those with 2,100 sessions](session-watches-saturate-replicas.md#recovery-at-the-full-load).

| Observation | Evidence since | State |
|---|---|---|
| Two fault runs at 3M grants hit their limit of 600 s | An independent model tester's run took 242 s, of which 147 were loading, reading back and verifying. | Not reproduced in that one run |
| One fault run had a median check of 42 ms | That tester got 30 to 170 ms from a starved generator. 42 ms is also the round trip from site c to b. | Not reproduced |
| [The soak](../measurements/soak.md) failed 49,711 checks after a clock step, and 26,173 after a partition of c1 | Cutting off c1 failed 6 and 87 at 3M grants. One cut of site a failed 79,833, and another 63. The clock step was not repeated. | [A later hour](../measurements/hour-of-faults.md) had such bursts from steal, and from [a site that lacks the last commit](survivor-lacks-last-commit.md). The causes of the original ones stay unproven. |
| [1,797 checks were late](../measurements/real-machines.md) after a heal | In the run that was inspected, none failed in the 4 s after site b healed. The suspected cause, clients that stay with a slow replica, [was real and is fixed](shed-checks-stay-in-site.md). | The link is unproven |
| [A load of 3M grants](../decisions/bulk-pacing.md) on 8 cores took over 420 s | Two loads with ten cores for the replicas took 76 and 111 s. | Not reproduced |
| [A kill at 30M grants](../measurements/real-machines.md) failed 167,000 checks | At 3M grants, two kills failed 1 and 38. | Not run at that size |
| [An expiry storm](../decisions/storm-outage.md) with a site down failed 82 to 162 checks | One of those runs also failed 860 before its fault, with a nearly saturated generator. | [Repeated at full size](../measurements/hour-of-faults.md#expiry-storms). Checks are late when three replicas must also issue the grants again, and hardly from the expiries alone. |
| [A generator](../measurements/real-machines.md) reported 8.3M violations | Its clock was 75 ms behind, where 30 were declared. That error alone gave 64,254 in 65,426 checks, and a true declaration none. | Explained by the generator, but the original answers stay unverified |

## The SDK's routing and the burst at a site's loss

Sending checks past a slow replica was suspected of the 79,833 failures. That number matches the 2 s for which the voters reported `NO_QUORUM`, at 40,000 checks/s, but their cause is unknown.
On four shared cores, `bench --grants 50000 --check-rate 40000 --remote-standby --faults cut-off-site --fault-site a` failed 9, 3 and 6 of 1.2M checks with that routing, and 1, 4 and 5 without. The burst did not recur.
The routing does move checks to another site after a fault: site c's p99 was 46 ms with it in each run, and 5 to 6 ms without. A replica near its capacity could suffer from that load, so it is not ruled out.
