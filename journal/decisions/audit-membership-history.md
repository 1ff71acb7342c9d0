# An audit search judges membership as of each event

## Problem

`include_inherited` used the groups that the subject is in now. After an offboarding it therefore listed none of the person's inherited grants, and said so only in the console.
It also listed grants that had ended before the person joined, and no change of an action set.

The search runs from the newest record down. An expiry has no record, and the state drops a membership an hour after its end. Only the record that added a membership shows it,
and that record is older than the events that it selects. So one pass cannot work.

## Options

These were judged by reasoning. Only the last was built.

| Option | Verdict |
|---|---|
| Keep ended memberships in the state | It changes the format, costs every write, and knows nothing from before the upgrade. |
| Read the history again for each page, within the page's 16 MiB | Every search of a large log would be incomplete. |
| Carry the history in the page token | The console keeps 20 tokens in a URL. A caller could edit a token to read another group's events, and the state has no secret to sign it with. |
| Read the history over several pages, and keep it in a cache on the replica | Chosen. A token names only the last record of the history, so any replica can rebuild it. |

## Design

One pass over the security records finds the changes of action sets. Then each level of nesting takes one pass over the state and one over the log.
Many events share a time floor, so a period has both a range of the log and a range of time. A path of memberships applies in the intersection of their periods.

A seeded test compares the search with checks: in 40 random histories, it must list exactly the group grants that ever allowed the subject.

## Costs and limits

- The history covers the whole log, so `start_time` no longer makes such a search short. It takes the depth of nesting plus three passes instead of one.
- Once the retention has dropped records, every such search reports `MEMBERSHIPS_UNKNOWN`. A membership from before the retention is used while the state or a later record has it.
- A membership that ends without a record of its own, as in the purge after a data loss, counts until its expiry once the state has dropped it.
