# Package boundaries

## Problem

`internal/` had 41 sibling directories, whose layers existed only in a table. One type ran Raft, elections, leases, relays, forwarding and
sequencing with 113 methods, and a new kind of write touched 14 files.

## Method

Every step had to leave a hash of the simulator's traces for eight seeds unchanged, and did. A new test applies each mutant's pattern without
building it, which finds a stale one in a tenth of a second.

## Decisions

- **Imports point down without exceptions.** `state` used `clock` for `Time` and for validating a clock record, and `storage` used `recovery` for a token's layout.
  Those parts moved down, to `model`, `model/evidence` and `storage`. The `kv` interface stays with `state`, which consumes it, and Pebble with `storage`.
- **Components take values and return actions.** `election`, `relay`, `sequencer` and `forwarder` have no pointer to the node. What they share about other nodes is `peers`.
  The forwarder's own test needs 15 lines for a lost-refusal bug that took a paused leader and three silent witnesses to reproduce before.
- **The member no longer embeds the node**, so each use of the node's state is visible as such.
- **140 columns.** 1,080 source lines exceeded 120, and 267 exceeded 140. Wrapping the latter added 1,200 lines.

## What left `internal/server` and `internal/cli`

`internal/server` had six packages, with over 6,000 lines, that imported neither a transport nor the check pipeline. The safety rules of node changes and
recovery were methods of the CLI's session, between its flags and its output.

| Option | Result |
|---|---|
| `console`, `scim` and `webhook` in `internal/integration` | Chosen. They use a replica through its API, and the server imports none of them. |
| `config`, `pki` and `doctor` in `internal/ops`, as first planned | Rejected, because imports would point up. The server's `authn` needs `pki`, its `oidc` needs `config`, and the console needs `doctor`. Each is now a layer below its users. |
| One package, `internal/ops/admin`, for node changes, recovery and authorities | Chosen over three packages, because all of them share the calls to each single node. Its methods return results, and the CLI prints them. A table test against a fake replica shows that a refused change sends no `PutNode` and creates no output directory. |

## Small copies

| Copy | Result |
|---|---|
| Four retry delays that double | `wait.Backoff`. Each caller keeps its own jitter. The lease backoff stays, because a pure package cannot import `wait`. |
| Two parsers of the times in a refused operation ID | `apierror`, which the SDK can import without linking the state machine |
| Two cgroup readers | `replica/resources`. The benchmark's copy had read only the root cgroup. |
| The witness's counter and `sharedmemory.Value` | Merged. `TestPageKeepsTheReleasedLayout` passes before and after. `BenchmarkReadCounter` rose from 3.3–4.4 ns to 7.2–9.4 ns, in three alternating runs on a busy machine. That is the price of one lock-free implementation instead of two. |
| The benchmark's and the fault tests' conversion of a decision to a history record | Kept. They record a mismatch of `Allowed` and `Reason` differently, and the history checker would have to import the SDK. |

## The state machine

`internal/state` was one package of 11,400 lines. Its "tables" and "writers" only wrapped one struct, so a query could reach the writer of the check index, and
an operation could store any key. The packages that replaced it are listed in [The code](../../docs/contributing/code.md#the-state-machine).

| Option | Result |
|---|---|
| A package for each feature, with its tables, writes and queries | Not built. Grants, groups and requests read each other, and the purge changes grants, requests and quotas, so the imports would be cyclic. |
| A low package that exports `GetValue` and `PutValue`, with the keys in each feature | Not built. Its surface is smaller, but an operation could still change the store without the check index. |
| One package, `tables`, with typed methods and no raw access; writes by feature and all queries above it | Chosen. It costs a package of 3,600 lines with about 170 exported functions. |

Three cycles between features decided where code went. Suspension is in `provisioning`, because each calls the other. Removing an assignment is a method of `tables`,
because `groups` needs it. `grants` ends the other parts of a bundle without `elevation`.

The first step exported whatever another package used, and that included the writer of the check index, for one read in `provisioning`. A test now forbids such a field.

**Equal behavior.** A temporary build hashed the keys and values of every transaction and the results of every `Apply` in the 211 tests, before and after.
201 tests, with 54,119 transactions, had equal sets of hashes. The inputs of six others had been edited. The remaining four were not compared further:
three also differ between two runs of the old code, and one orders its writes by a map. For each of the two steps, the traces of `TestSeeds` were equal for
six seeds in each of the three workloads.

**Equal cost.** These are medians with `GOMAXPROCS=2` on a machine with other load, and their ranges.

| Benchmark | Before | After |
|---|---|---|
| `Load`, 200,000 grants, 8 runs: apply for each grant | 12.9 µs (8.4 to 15.0), 18 allocations | 11.7 µs (9.6 to 14.9), 18 allocations |
| `SingleWrites`, 50,000 writes, 8 runs, always the old one first | 31.3 µs (25.5 to 38.3), 112 allocations | 35.0 µs (28.9 to 40.3), 112 allocations |
| The same, 20,000 writes, 40 runs, in both orders | 33.2 µs (22.7 to 46.0) | 33.7 µs (25.0 to 42.5) |
| The same once under Cachegrind, on one core and without garbage collection | 5.406 billion instructions | 5.399 billion |

The second row looked like a regression of 12%. The last two rows did not confirm it.
