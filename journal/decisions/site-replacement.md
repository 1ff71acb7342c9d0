# New machines without a quorum

## Problem

With a site destroyed and a third node rebooted, only a cold start helps, and it needs all five. New machines have new addresses, addresses are
replicated state, and changing that state needs the quorum. Two smaller faults had the same root, a list or a setting that lives in several files:
`node replace` started from a template that nobody edits, and a restore trusted each voter's own list of nodes.

## Replacement

| Option | Verdict |
|---|---|
| Saved keys, `peer_address_overrides` on each survivor, `node move` afterwards | No new code, but edits and restarts on every node, twice, and it needs private keys that should exist only on the lost machines. |
| The new machine announces its address in the handshake | No new trust, but also needs the old keys, and a second command to commit the address. |
| Stage the new entry in the survivors' memory, and let the next leader commit it | Chosen. It is the same command as with a quorum. |

To the recovery protocols a staged node is its old name with an empty disk, which they already tolerate twice, so they did not change.

- **The admin role is not enough.** A replica behind a partition may have missed that role's removal, and two staged nodes and that replica are a
  majority. The request is therefore signed with the CA's key, which the command needs anyway. The signature names the replaced key, so it is void after the commit.
- **Staged entries travel in recovery statuses.** The first new machine is written before the second has keys, and it may be the cold start's
  coordinator. The same gossip restores a survivor that restarts. Adding the entries to the gossiped directory would not work, because that is ordered by log index.
- **An entry replaces a key, not a name.** It stops applying by itself once the directory has another key, so nothing is deleted or ordered, and a
  second command after a mistyped address simply chains on the first.
- **Only the leader proposes the commit.** A survivor that returns late could otherwise undo a later replacement.
- **The clock tracker gets only committed keys**, so no audit record has evidence of a key that the log has not named. That needs three
  old witnesses, hence the limit of two.

## Settings

Telling operators to edit the template too is the instruction that they had already missed. Each replica now reports the settings that it runs with, and
both `node replace` and `doctor` use those. The list in the code names the fields that are *not* settings, so a new field is copied and compared by default.

## The list of nodes in a restore

Taking the backup's list is wrong after a later replacement, and would admit retired keys again. Taking the configuration's was the bug. Files of the first
release have no version of their list, so one voter cannot order the two. It refuses when they differ, and the runbook gives all five one file. Each voter
checks its own entry against its private keys, so five successes with one list prove that list.
