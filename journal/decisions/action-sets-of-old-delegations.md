# Old delegations get their action sets from the audit log

## Problem

Before format 4, a delegation that named an action set stored only the expanded actions. It kept an action that an admin later removed from the set.

## Options

| Option | Result |
|---|---|
| Assume that a delegation named every set that its actions contain | A delegation that listed those actions would be wrongly refused later. A set that has since changed is missed. |
| Read the audit records in the entry that raises the format | Apply may read only the replicated 128 MiB, not the archive of 90 days, and the scan would stall writes. |
| Revoke such a delegation when its set loses an action | Its other actions would end too. |
| **The leader reads the whole audit log in the background, and sends `MigrateDelegations`** | Chosen. It is exact, can be repeated, and only narrows. |

A grant's block in the check index has no room for further names, and its descendants point to it. So the names go into one sorted list beside the grants, with the log index
from which they apply. Only grants with the flag for action sets consult that list. After a restart, the names load as those of any other delegation.

## Limits

- Until the search has reached a delegation, it behaves as in version 0.4.0. The search pauses for as long as it reads, and starts again if the leader changes.
- A live delegation that is older than the audit retention cannot be decided. The migration lists it in the audit log, and leaves it unchanged.
- One write lists all unexpired descendants of its delegations, so its work grows with their number. That happens once for each delegation.
