# State of the targets

The targets of version 0.5.0, and how far each is met. Figures are medians of three 240 s runs at 3M grants unless a row says otherwise.

## Speed

| Target | State |
|---|---|
| `polaris` no worse than 0.4.0 | Met at f00ca69 for the [p99, 0.80 against 0.80 ms](measurements/runs-of-0.5.0.md), the p99.9 and revokes. **Missed** for CPU, by 3%. The peak RSS is 5% higher. |
| `polaris --may-freeze`: no failed check, also at twice the load | Met through the SDK. Twice the load and gRPC had one 30 s run each, at 300,000 grants. |
| The same through JSON | **Missed:** [28, 0 and 0 checks failed](measurements/runs-of-0.5.0.md) in three short runs at 300,000 grants. |
| The same: p99 55 ms | Met on a quiet machine: 51.2 to 51.7 ms. An earlier commit had 53, 69 and 60 ms, at 1%, 25% and 17% steal. See [clock-settings](measurements/clock-settings.md). |
| The same: 1.2 times the CPU of `polaris` | **Not shown.** 1.26 by the medians of the noisy runs, and 1.18 in their one quiet pair. The quiet runs took 101 µs, with no `continuous` run beside them. |
| `polaris-vm` at 1.5 times the p99 and CPU of `polaris`, with revokes no slower | **Missed** at 3e51d8f, through the SDK, with no failed check: [p99 1.54 ms, 143 µs and a revoke p99 of 119 ms](measurements/runs-of-0.5.0.md). That is 1.92, 1.58 and 1.04 times `polaris` at f00ca69 in separate runs. The comparisons of `polaris-vm` with earlier commits were biased, because only the older side passed the delay proxy within a site. |
| The same through the other interfaces | **Missed**, although no check failed. In [20 s runs at 300,000 grants](measurements/runs-of-0.5.0.md#interfaces-and-policy), an agent, gRPC and JSON had 1.3, 3.5 and 3.4 times the p99, and about twice the CPU time. |
| 3 ms with 1 ms between zones | **Missed:** [3.55 ms](measurements/runs-of-0.5.0.md), at 300,000 grants |
| A freeze fails at most 0.01% | Met at 300,000 grants: [0.005 to 0.007%](measurements/runs-of-0.5.0.md#faults) in three runs, without an outage. Not run at 3M. A further fault during a voter's rejoin is not covered. |
| A site's loss and a reboot | Met at 300,000 grants: no outage, no operator, and no revoke over 754 ms. Between continents, the loss of the leader's site stalls a write for up to 2.2 s in the simulator, which **misses** the stated 1 s. |
| `global --scale 0.1` on one machine | **Missed:** [3.1% of checks were late](measurements/vm-workloads-on-a-quiet-machine.md), p50 was 23 ms and the revoke p99 1.8 s. The 32 cores were probably saturated; no profile was taken. |
| `global` | **Missed.** [Twelve separate machines](measurements/global-on-separate-machines.md) ran a tenth of the checks and writes with 6,000 hosts, and gave no wrong answer in 24M checks. None failed, the p99 was 41 ms (the no-op server's 35), and the revoke p99 360 ms. With the busiest site lost, 0.010% failed and no revoke took over 1.2 s, but the p99 was 69 ms against 11. At 10,000 writes/s, 0.07 to 0.6% were late and the revoke p99 was 0.6 to 1 s. The machines' descriptor limit excluded 50,000 hosts. |
| 35 µs per write; 30,000 writes/s on two cores | **Missed:** 45 to 54 µs, and 75 to 115 during a purge; at most 17,700 writes/s. An overloaded relay still adds load. |
| A bulk load of 100,000 grants/s | **Missed:** 11,000 to 15,000/s on separate machines at round trips of 85 to 230 ms. A filter that reached 13,000 to 32,000/s slowed revokes and checks, and was removed. |
| Twice etcd's writes | Not measured |
| 80 minutes at 10,000 writes/s and 30M grants within 12 GiB | **Not shown.** In simulated time, 5,000 writes/s level off at 18.5M grants and 4.2 GiB. The full size is an estimated 11.4 GiB, without the check process. The default quota now exempts short delegations. |
| Ready in a fifth of the time after a kill, and a third after an empty disk | **Missed:** 9 to 11 s against 14 to 31, and 19 to 20 s against 38 to 65, at 10.5M grants on two noisy cores, against 7b3e5770. Nothing ran at 30M grants or 25,000 writes/s. |
| Archives in object storage | Built, and tested against SeaweedFS. Not timed on a large archive. |
| Leases at 400 ms | Built for six voters. Five keep their leases and their guarantees, and take quorum rounds beyond 250 ms. Two faults at 400 ms can stall writes for over 3 s. |
| 90% goodput at three times the capacity; recovery in 1 s | gRPC met it in one run. Batches keep 86 to 96%. **JSON misses both:** 62% and over 4 s. The SDK and `polaris-vm` are not measured. |
| The one-hour soak; a cause for each failed check | Not run; not built |
| Agents in a fleet | A restart under socket activation fails no caller, but one on Kubernetes does. Scraping and alerts are built. A scoped agent still gets all memberships. |
| The cost of policy, and the comparison with SpiceDB's caveats | The p99 is met at 300,000 grants: [1.17 times](measurements/runs-of-0.5.0.md#interfaces-and-policy), with overlapping ranges. **Missed** against SpiceDB's caveats: [1/4.4 of its CPU time](measurements/peer-comparison-on-vm-settings.md) through JSON on a busy machine, where the target is a tenth. |

## Correctness

| Target | State |
|---|---|
| No memory image within the fault model allows a revoked grant | Three cases are fixed, and `TestImageLinkSeeds` finds each without its fix. The round's nonce has 28 bits, and its source on ARM is unmeasured. |
| Sessions in the server; 20,000 survive the loss of a site at full load | Built. One of four cases (`may-freeze`, a killed site) passed once at full load: 16 of 2.6M checks were late, and none was wrong. The others ran at 4,000 checks/s. |
| A restore from the archived log has the lost cluster's digest | Met, over four seeded histories and once on real processes |
| One record of nodes, keys and authorities | Built. JSON clients, and an SDK before its first fetch, still trust a replaced server key. |
| People | Built. A certificate and a sign-in are one person only after `person link`. |
| The history checker reports no violation under both settings | [No wrong decision or lost write](measurements/promises-of-0.5.0.md) on five and six voters under both settings, now with deny rules, conditions, atomic batches and scoped checkers. It reported two candidates of `Explain` that were more cautious than its model. |
| Open | The rows under "Open bugs" in [the known issues](../docs/known-issues.md), and two versions of an entry after reboots. Those that depend only on speed or on Kubernetes have no expected-failure test. |
| Requested access survives a move between teams | Met. It is shortened to the remaining membership. |
| An independent tester has tried each fix | **Not** the full authorization table, the console, the SDKs' middleware, the proxies' adapters or the refusal of a foreign audit segment. The fixes of people got only a rerun of their scripts. |
| 100,000 seeds | **Missed:** [8,880 ran on the final protocol](measurements/seeds-of-0.5.0.md), and 28,260 shortly before. They found one wrong interval, which is fixed, open failures of liveness, and one floor that was 74 ms ahead while three or more witnesses stepped, which is unexamined. |
| The earlier reproductions | At a3b4879, 180 of 200 pass, and three more on a second run with spare CPU. Five fail and twelve cannot run, as before: documented refusals, open limits, and set-ups for other versions or programs. |
| Counterparts of the weakened fault tests | All seven, checked independently |

## Structure

| Target | State |
|---|---|
| One format, with fixtures that guard each old rule | Met, except that the old branches stay in the features' code, behind named rules. Format 5 has its frozen fixtures. |
| `protocol.Node` split; one fault model; one proof type; sync leases behind an interface | Met. The clock's steps have no enum yet, and `raftMember` still points to `Node`. [node-split](decisions/node-split.md) lists what six voters need. |
| One representation of a grant; one authorization function | Met |
| No type with over about 50 methods | A test enforces 55. `client.Client`, which mirrors the API, and test types are exempt. |
| Tests by behavior | Partly: the simulator's and the SDK's. The history checker takes a grant's path for replaceable whenever `membership_ids` is empty, which is now so for all requested grants. |
| The manual | Rewritten, except for most of `docs/contributing`. A model that had read only the manual [chose and deployed](measurements/deployment-from-the-manual.md) the right configuration, on loopback. |
| The quick tests on two cores | **Missed:** 428 s, on a busy machine |

## Policy and clients

| Target | State |
|---|---|
| Deny rules, conditions, atomic batches, tenants | Built, and tried by an independent tester |
| `apply`, `test` and report-only mode | Built. A second `apply` of 100,000 items takes 2.8 to 3.6 s. Planning is a Go package that the command and Terraform share; the console does not use it. A change of over 100 writes can briefly interrupt valid access. |
| 52 of 60 public models | Met: 57, with 1,737 published check assertions. The Cedar policies were translated by a model. |
| Past lookups | Equal to the recorded answers in 48 seeded histories. Loading a past state took at most 0.9 s over 34.6M synthetic writes; the whole call was not timed. |
| Who did it; unused grants | `audit decisions` is built. **`list --unused-for` is not.** |
| Helm, other systems, the test server, three SDKs, webhook outcomes, Terraform | Built. The test server, the SDKs, the webhook and Terraform have had an independent tester, and the chart only its rendering. No real kubelet, macOS or Windows ran, and only OpenTofu ran the provider. [Times through each interface](measurements/features-by-interface.md) are from a busy machine. |
