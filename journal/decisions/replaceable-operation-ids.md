# The retry of a revoke that a data loss has undone

## Problem

A data loss closes the operation IDs up to five minutes after it, because a client's clock may have been that far ahead. The revoke of one grant was exempt, so the
retry of a lost revoke could run again and return another index. The cluster cannot tell that retry from a new revoke. Refusing both leaves a grant usable
if its caller does not handle `min_operation_time`. The request must therefore carry something that the first attempt fixed.

## Options

| Option | Verdict |
|---|---|
| A request field with the history ID of the first attempt | A new process must ask for that ID before it can revoke. `grantd revoke --operation-id` and any caller that stores only the operation ID would retry without it. |
| Part of the history ID inside the operation ID | Every retry carries it, but a new process still needs the extra call. |
| **A suffix in the operation ID that says its minter replaces a refused ID** | Chosen. Such a revoke follows the rule of every other write. The timestamp of an admitted ID then shows that it was minted for the present history. |

The SDK replaces the ID of such a revoke even after an attempt with an unknown outcome, within the call that minted it. Otherwise a failover just after a recovery would fail a new revoke.

## Cost

Within five minutes of a data loss, a client's first revoke takes two log entries. The SDK's IDs have 58 random bits instead of 74. One in 65,536 IDs
of other programs has the suffix by chance, and gets the refusal of any other write in those five minutes.

A caller that supplies its own ID without the suffix keeps the exemption, and its lost revoke can still run again. No option changes that without a change in the caller.
