# State of the targets

The targets of version 0.5.0, and how far each is met. Figures are medians of three 240 s runs at 3M grants unless a row says otherwise.

## Speed

| Target | State |
|---|---|
| `polaris` no worse than 0.4.0 | Met at 05702d01: p99 0.94 against 0.95 ms. At 7b3e5770 it was 0.84 ms against 0.94 for 05702d01. Later commits are not compared. |
| `polaris --may-freeze`: no failed check, also at twice the load | Met through the SDK. Twice the load and gRPC had one 30 s run each, at 300,000 grants. |
| The same through JSON | **Missed.** 4 of 599,878 failed in one short run on a busy machine. |
| The same: p99 55 ms | Met on a quiet machine: 51.2 to 51.7 ms. An earlier commit had 53, 69 and 60 ms, at 1%, 25% and 17% steal. See [clock-settings](measurements/clock-settings.md). |
| The same: 1.2 times the CPU of `polaris` | **Not shown.** 1.26 by the medians of the noisy runs, and 1.18 in their one quiet pair. The quiet runs took 101 µs, with no `continuous` run beside them. |
| `polaris-vm` at 1.5 times the p99 and CPU of `polaris`, with revokes no slower | **Missed** at c33380eb, through the SDK, with no failed check: [p99 1.60 ms, 142 µs and a revoke p99 of 120 ms](measurements/vm-workloads-on-a-quiet-machine.md). That is 1.9 and 1.47 times the 0.84 ms and 96.5 µs of `polaris` at 7b3e5770 in separate runs, whose revoke p99 was 116 ms. |
| The same through the other interfaces | **Not shown.** Short runs on a busy machine gave gRPC a p99 of 2.2 to 2.4 ms, and no failed JSON check at 5,000 checks/s. See [confirmation-cost](decisions/confirmation-cost.md). |
| Memory of `polaris` | Peak RSS had risen from 1,059 to 1,275 MiB, because the store's cache followed the raised `GOMAXPROCS`. With the fix, single runs had 990 to 1,032 MiB. |
| 3 ms with 1 ms between zones | **Missed:** 3.68 ms, in 60 s runs at 300,000 grants |
| A freeze fails at most 0.01% | **Missed.** Rolling freezes at 300,000 grants failed 0.013% in one run. Two runs had an outage of 7 s, when two voters froze while a [third was rejoining](bugs/thawed-voter-is-a-third-fault.md). |
| A site's loss and a reboot | Only at small scale: no revoke over 737 ms. At round trips of 150 to 300 ms, writes stalled for 3.3 s on a saturated machine. |
| `global --scale 0.1` on one machine | **Missed:** [3.1% of checks were late](measurements/vm-workloads-on-a-quiet-machine.md), p50 was 23 ms and the revoke p99 1.8 s. The 32 cores were probably saturated; no profile was taken. |
| `global` | **Missed.** On [twelve separate machines](measurements/global-on-separate-machines.md), with no wrong answer in 42M checks: p99 28 ms at 50,000 checks/s, 1,000 writes/s and 6,000 hosts, where the no-op server had 60 ms. With a site lost, 91 ms and 0.11% failed, against 52 ms and 0.008%. At 10,000 writes/s replicas lose their leases for an unknown cause, and 1.9% fail. The machines' descriptor limit excluded 50,000 hosts. |
| 35 µs per write; 30,000 writes/s on two cores | **Missed:** 45 to 54 µs, and 75 to 115 during a purge; at most 17,700 writes/s. An overloaded relay still adds load. |
| A bulk load of 100,000 grants/s | **Missed:** 26,900/s at round trips of 85 to 230 ms, on five shared cores |
| Twice etcd's writes | Not measured |
| 80 minutes at 10,000 writes/s and 30M grants within 12 GiB | **Not shown.** In simulated time, 5,000 writes/s level off at 18.5M grants and 4.2 GiB. The full size is an estimated 11.4 GiB, without the check process. The default quota now exempts short delegations. |
| Ready in a fifth of the time after a kill, and a third after an empty disk | **Missed:** 9 to 11 s against 14 to 31, and 19 to 20 s against 38 to 65, at 10.5M grants on two noisy cores, against 7b3e5770. Nothing ran at 30M grants or 25,000 writes/s. |
| Archives in object storage | Built, and tested against SeaweedFS. Not timed on a large archive. |
| Leases at 400 ms | Built for six voters. Five keep their leases and their guarantees, and take quorum rounds beyond 250 ms. Two faults at 400 ms can stall writes for over 3 s. |
| 90% goodput at three times the capacity; recovery in 1 s | gRPC met it in one run. Batches keep 86 to 96%. **JSON misses both:** 62% and over 4 s. The SDK and `polaris-vm` are not measured. |
| The one-hour soak; a cause for each failed check | Not run; not built |
| Agents in a fleet | A restart under socket activation fails no caller, but one on Kubernetes does. Scraping and alerts are built. A scoped agent still gets all memberships. |
| The cost of policy, and the comparison with SpiceDB's caveats | Not measured |

## Correctness

| Target | State |
|---|---|
| No memory image within the fault model allows a revoked grant | Three cases are fixed, and `TestImageLinkSeeds` finds each without its fix. The round's nonce has 28 bits, and its source on ARM is unmeasured. |
| Sessions in the server; 20,000 survive the loss of a site at full load | Built. One of four cases (`may-freeze`, a killed site) passed once at full load: 16 of 2.6M checks were late, and none was wrong. The others ran at 4,000 checks/s. |
| A restore from the archived log has the lost cluster's digest | Met, over four seeded histories and once on real processes |
| One record of nodes, keys and authorities | Built. JSON clients, and an SDK before its first fetch, still trust a replaced server key. |
| People | Built. A certificate and a sign-in are one person only after `person link`. |
| The history checker reports no violation under both settings | 14 histories with 2.77M checks at up to c33380eb, on five and six voters, had no wrong answer or lost write. It does not cover tenants, conditions, deny rules or the reuse of names. |
| Open | The rows under "Open bugs" in [the known issues](../docs/known-issues.md), and two versions of an entry after reboots. Only some have an expected-failure test. |
| Requested access survives a move between teams | Met. It is shortened to the remaining membership. |
| An independent tester has tried each fix | **Not** the authorization table, the console's fixes, paging, or sessions through an agent and the middleware. The fixes of people got only a rerun of their scripts. |
| 100,000 seeds | **Not run** on the present protocol, beyond those of CI. All would take 42 core-hours. |
| Counterparts of the weakened fault tests | All seven, checked independently |

## Structure

| Target | State |
|---|---|
| One format, with fixtures that guard each old rule | Met, except that the old branches stay in the features' code, behind named rules. Format 5 has no frozen fixture until it is final. |
| `protocol.Node` split; one fault model; one proof type; sync leases behind an interface | Met. The clock's steps have no enum yet, and `raftMember` still points to `Node`. [node-split](decisions/node-split.md) lists what six voters need. |
| One representation of a grant; one authorization function | Met |
| No type with over about 50 methods | A test enforces 55. `client.Client`, which mirrors the API, and test types are exempt. |
| Tests by behavior | Partly: the simulator's and the SDK's. The history checker takes a grant's path for replaceable whenever `membership_ids` is empty, which is now so for all requested grants. |
| The manual | The README, known issues, changelog and figures are rewritten. `docs/contributing` is not, and no independent reader has tried the guide to cloud VMs. |
| The quick tests on two cores | 484 s, on a busy disk |

## Policy and clients

| Target | State |
|---|---|
| Deny rules, conditions, atomic batches, tenants | Built, and tried by an independent tester |
| `apply`, `test` and report-only mode | Built. A second `apply` of 100,000 items takes 2.8 to 3.6 s. Planning is a Go package that the command and Terraform share; the console does not use it. A change of over 100 writes can briefly interrupt valid access. |
| 52 of 60 public models | Met: 57, with 1,737 published check assertions. The Cedar policies were translated by a model. |
| Past lookups | Equal to the recorded answers in 48 seeded histories. Loading a past state took at most 0.9 s over 34.6M synthetic writes; the whole call was not timed. |
| Who did it; unused grants | `audit decisions` is built. **`list --unused-for` is not.** |
| Helm, other systems, the test server, three SDKs, webhook outcomes, Terraform | Built. Only the test server has had an independent tester. No real kubelet, macOS or Windows ran, and only OpenTofu ran the provider. |
