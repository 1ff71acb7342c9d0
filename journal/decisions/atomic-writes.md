# Atomic writes run twice

## Problem

A batch that moved a service's access had a typo in its grant. The revoke succeeded, and the service had access at neither path.
Apply changes the check index at once, while readers use it, so a write cannot be rolled back.

## Decision

An atomic batch is one kind of write, `atomic_write`, whose steps are derived writes. It thus has one operation ID and one outcome, no queue can split it, and
watches, the audit log and the replay see ordinary events. Apply runs the steps first in a trial transaction, whose changes are discarded, and then for real.

| Option | Why it lost. None of these was built. |
|---|---|
| A flag on the proposal | The forwarder, the sequencer and the SDK each split or retry batches by item. |
| One pass, which buffers its changes of the index | `remove_member` searches the index for another path of requested access. It would find the path that it has just removed, and keep that access. |
| An undo log in the index | Every container of the index would need an inverse, with concurrent readers. |

## Why the final pass cannot fail

The trial sees earlier steps in the store, but not in the index. Each refusal that reads the index is therefore handled:

| Refusal | Handling |
|---|---|
| An action is the name of an action set | The trial skips the index's shortcut, and reads the store. |
| A cycle, or a limit of memberships | Only the trial checks, on the graph before the batch. One new nesting cannot close a cycle that this misses. From format 6, the trial also counts the groups that its own steps add to a member. |
| The parent, path or actions of a delegation | Removals run last, and a delegation may not follow `add_member` or `put_action_set`. |
| No position is left for an ID | `remove_member` runs last, and a batch starts only in the first half of an entry. |

A new kind of step needs the same review. If the argument were wrong, the caller would get `INTERNAL`, for which the random test of policy fails.
