# Splitting the protocol's node

## Problem

`protocol.Node` had 46 fields and 93 methods. `raftMember` had 80 more, and reached into the node 133 times. The lifecycle was a set of booleans and nil pointers.
Five voters were a dozen unrelated constants, and sync leases did nothing, without a message, if the node list had any other number.

## Decision

| Part | Now in | Reads the replica through |
|---|---|---|
| Raft | `consensus.Raft` and `consensus.Leader` | The interface `consensus.Replica` |
| Tasks on the disk | `localdisk.Scheduler` | Nothing |
| Sync leases | `synclease.Guard` | Arguments, and two functions for the clock and the log |
| Clocks | `timekeeper` | Arguments |
| The witness page | `linkTable` | Arguments |

After the split, `Node` had 51 methods, `consensus.Raft` 44 and `raftMember` 39. `raftMember`, `leadership` and `recoveryDriver` still point to the node, because connecting its parts is their job.

| Alternative | Verdict |
|---|---|
| Raft returns a batch of effects, as etcd's `Ready` does | An endorsement must describe the moment at which its message is sent, and an append is compared with the log in the middle of a step. A batch would reorder both, and no trace could then check the move. |
| A graceful stop as a phase | It can begin in any phase, so it stays a flag. |
| Store the fault model in the state | It would repeat the node list and the membership, which are both replicated, and could disagree with them. |
| Start sync leases by the node list | A sixth voter enters that list while five still decide. The Raft membership is used instead. |

The simulator turns sync leases off by wrapping the `Guard`, so the replica's configuration has no such option.

## Evidence

The traces of every simulator test but the 500 coverage seeds, and of 40 further seeds, were compared before and after: 75,000 lines, all identical.
27 tests run their cases in map order, so their lines were sorted first.

## What six voters still needed

[six-voters](six-voters.md) describes the work that followed.

With `Options.VoterCount: 6`, 60 random seeds of the usual faults passed, half of them under `may-freeze`. The simulator still injects at most two faults at a time. These places do not follow from the model:

- `config.VoterCount` admits only five, and status texts say "three" and "all five".
- The clock's and the link table's thresholds are `model.MinAgreeingVoterCount`, which follows from two faulty voters. `hasQuorumRebooted` and `confirmingVoterCount`
  also rely on three being a majority, and count all voters of the node list. `minExcludingVoterCount` can then split three against three.
- A cold start counts verified disks among all offers. After a reduction, it must count among the members of the winning log. So must `excludesOtherVersions`.
- The election's cost and the timing of reports count the voters of the node list, and the proof of the leader's placement covers five.
- A running `Guard` never stops its sync leases. They end at the voter's next start in a membership of six.
