# Changing the rules of apply in a running cluster

## Problem

During a rolling upgrade two releases apply one log. Replicated retirement of an authority, the quota on refused writes and other
fixes change what an entry does. The first release ignores an unknown field, so its state and audit chain would silently differ.

## Options

These were compared by reasoning.

| Question | Options |
|---|---|
| When do new rules start? | *When a node is upgraded*: replicas diverge. *At a log entry*: chosen. |
| Who writes that entry? | *An operator*: keeps the rollback open, but a forgotten command leaves security fixes off by default. *The leader, once every node supports the format*: chosen. Leaving one node on the old release keeps the rollback open too. |
| Do check replicas count? | They apply the same log and answer checks, so they do. One that is gone must be removed first. |
| What stops an old binary that returns? | It has no check for a cluster format. It does compare the manifest's version, and halts at an entry that does not parse. So the manifest is raised before the entry is applied, and the entry starts with a byte that is no protobuf tag. |

## What the upgrade test found

The test upgraded five voters and rolled them back. That became impossible, because the fifth raised the format. It now keeps an old
check replica through the rollback, then upgrades all six nodes, and requires that the old binary refuses a disk and leaves it current.
In its first run, three callers sent 57,500 checks each across the 16 changes of binary, and all were allowed.

The same run reported 11 retries with two outcomes. An old node had answered one attempt, and a new node the other with the added
`removal` field. Omitting the field until the format rises would not help: a retry after the rise would still gain it. The field
describes the outcome and does not change it, so the history checker compares it when both results have one, and all other fields always.

The simulator's check of each appended floor skipped an entry that did not parse, and so the one that raises the format. It now
uses the storage package's decoder, and fails on an error.
