# The released versions compute the fixtures of the rules

## Problem

With every format gate forced to true, all frozen fixtures still passed. Their two unapplied entries exercised no gate, and their expectations were written by hand.

## Options

| Option | Result |
|---|---|
| One hand-written history for each version | About 80 rules need about as many scenarios, which the unit tests already have. Some exclude each other, such as a quarantine and ordinary writes. |
| Drive the released binaries through their API | It cannot produce an entry without a clock, a full entry or a jump of days on demand. |
| **Record the unit tests' logs, and have each released version's source apply them** | Chosen. A test of a new rule becomes a fixture of the old rule without further work. |

The unit tests gave about 1,650 histories. Each of the four versions applied all of them, and the present code had to produce the same outcomes, state bytes and audit records.
The archives keep the smallest history for each rule on each side of its format, and for format 4 one for each pair of write kind and error.

## Findings

- One change had no gate. Version 0.2.0 lengthened the message for a missing grant, which is audited. 23 of the first 831 histories of version 0.1.0 got other audit hashes
  in a replay, so replicas that had flushed at different indexes would have disagreed. It is now the rule `MissingGrantMayBePurged`. Versions 0.2.0 to 0.4.0 wrote the
  longer message in format 1 too; a log does not say which version applied it, and the rule follows 0.1.0.
- Three gates could not change an outcome in the older format unless a related gate changed too. They now share that gate's rule.
- Four gates were outside apply, or had no effect, and were deleted.
- Some rules had no history on one side. `rules_test.go` has an example for each.
- `MaxAccessIsEnforced` has only such an example. Its old branch needs a field that version 0.4.0 does not know, and that version refuses to export such a record.

## What failed

The recorder first identified a state by its index, floor and audit hash. Writes that are refused without an audit record then collapsed into one history.
It now hashes the entries.

A stored error encodes its metadata in map order, so equal outcomes can differ in their bytes. The comparison decodes them.
