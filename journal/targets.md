# State of the targets

The targets of version 0.5.0, and how far each is met. Figures are medians of three 240 s runs at 3M grants unless a row says otherwise.

## Speed

| Target | State |
|---|---|
| `polaris` no worse than 0.4.0 | Met at 05702d01: p99 0.94 against 0.95 ms. Not compared since confirmation and policy. |
| `polaris --may-freeze`: no failed check, also at twice the load | Met through the SDK. Twice the load and gRPC had one 30 s run each, at 300,000 grants. |
| The same through JSON | **Missed.** 4 of 599,878 failed in one short run on a busy machine. |
| The same: p99 55 ms | Met on a quiet machine: 51.2 to 51.7 ms. An earlier commit had 53, 69 and 60 ms, at 1%, 25% and 17% steal. See [clock-settings](measurements/clock-settings.md). |
| The same: 1.2 times the CPU of `polaris` | **Not shown.** 1.26 by the medians of the noisy runs, and 1.18 in their one quiet pair. The quiet runs took 101 µs, with no `continuous` run beside them. |
| `polaris-vm` at 1.5 times the p99 and CPU of `polaris`, with revokes no slower | **Missed** at fde99609, through the SDK, with no failed check. p99: 2.02, 2.11 and 1.82 ms against 0.89, 0.86 and 0.82. CPU: 151, 157 and 150 µs against 97, 96 and 99. Revoke p99: 121 against 116 ms. |
| The same through the other interfaces | **Missed** in [15 s runs](measurements/confirmation-and-writes-short-runs.md) at 1fffbb30, in which JSON failed up to 393 checks |
| Memory of `polaris` | Peak RSS is 1,260 MiB at fde99609, and was 1,070 at 05702d01 in a separate run. The cause is not examined. |
| 3 ms with 1 ms between zones | **Missed:** 6.9 ms in the same runs |
| Freezes; a site's loss and a reboot | Only at small scale: 0.004% failed; no revoke over 737 ms |
| `global` | Only at scale 0.003 on busy cores: revoke p99 532 ms at best |
| 35 µs per write; 30,000 writes/s | **Missed:** about 50 µs, and 90 to 120 under churn; 15,200 to 17,700 writes/s. The default quota is unchanged. |
| Leases at 400 ms | Built. Two faults at that distance can stall writes for over 3 s. |
| Bulk load, recovery, overload, the one-hour soak, the cost of policy | Not measured |

## Correctness

| Target | State |
|---|---|
| No memory image within the fault model allows a revoked grant | Three cases are fixed, and `TestImageLinkSeeds` finds each without its fix. The round's nonce has 28 bits, and its source on ARM is unmeasured. |
| Sessions in the server; 20,000 survive the loss of a site at full load | Built. One of four cases (`may-freeze`, a killed site) passed once at full load: 16 of 2.6M checks were late, and none was wrong. The others ran at 4,000 checks/s. |
| A restore from the archived log has the lost cluster's digest | Met, over four seeded histories and once on real processes |
| One record of nodes, keys and authorities | Built. JSON clients, and an SDK before its first fetch, still trust a replaced server key. |
| People | Built. A certificate and a sign-in are one person only after `person link`. |
| The history checker reports no violation under both settings | 13 clean runs with 3.8M checks, on five and six voters, after two errors of its model were repaired |
| Open | The rows under "Open bugs" in [the known issues](../docs/known-issues.md), and two versions of an entry after reboots. Only some have an expected-failure test. |
| Requested access survives a move between teams | Met. It is shortened to the remaining membership. |
| An independent tester has tried each fix | **Not** the authorization table, the console's fixes, paging, or sessions through an agent and the middleware. The fixes of people got only a rerun of their scripts. |
| 100,000 seeds | About 5,000 with six voters, of which 200 ran on the final protocol. All would take 42 core-hours. |
| Counterparts of the weakened fault tests | Six of seven. The network stall has no latency bound for quorum rounds. |
| Fixes without a regression test | The panic of a `Plaintext` client, and a repeated `--precondition` |

## Structure

| Target | State |
|---|---|
| One format, with fixtures that guard each old rule | Met, except that the old branches stay in the features' code, behind named rules. Format 5 has no frozen fixture until it is final. |
| `protocol.Node` split; one fault model; one proof type; sync leases behind an interface | Met. The clock's steps have no enum yet, and `raftMember` still points to `Node`. [node-split](decisions/node-split.md) lists what six voters need. |
| One representation of a grant; one authorization function | Met |
| No type with over about 50 methods | A test enforces 55. `client.Client`, which mirrors the API, and test types are exempt. |
| Tests by behavior | Partly: the simulator's and the SDK's. The history checker takes a grant's path for replaceable whenever `membership_ids` is empty, which is now so for all requested grants. |
| The manual | The README, known issues, changelog and figures are rewritten. `docs/contributing` is not, and no independent reader has tried the guide to cloud VMs. |

Deny rules, conditions, atomic batches, the Helm chart, other systems, the test server, three SDKs and webhook outcomes are built. No tester has tried the last five.
Tenants, `apply`, the auditor's questions and Terraform are not begun.
