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
