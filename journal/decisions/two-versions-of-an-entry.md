# Two versions of an entry in a cold start

## Problem

The memory image of a leader can append a second entry with the index and term of an earlier one. Once the holders of both had restarted, none knew whether
it had cleared its version, and the cold start waited for `accept-data-loss`.

## Decision

A version yields if four verified disks have logs that are prefixes of the conflicting log. One of those may be the image, so at most two voters ever held
the version, and it was never committed. Each offer lists the hashes of the log ends that its own log contains. That is positive evidence: an offer that is
missing or outdated lowers the count.

| Alternative | Verdict |
|---|---|
| The version with more holders wins | Wrong. Two holders and the image can have committed the other version. A mutant shows it. |
| Count disks that an operator has confirmed | The conflict proves that a machine was restored, so the confirmation is known to be false. |
| Assume two voters that forget unnoticed | Decides no case: one holder and two such voters are a quorum. |
| Store the cleared index, or each pin of the sync leases | Decides more cases, but costs a sync on the write path or in a failover, and changes the disk format. |

The rule assumes what the fault model states: an undetectable image is the only voter that forgets unnoticed. By default a rebooted disk is unverified, so a
restored machine never counts. With `max_unconfirmed_outage`, an undetectable image together with the restore of a snapshot younger than that setting
can now lose an entry, where the cold start used to wait.

## What still waits

The cold start waits for `accept-data-loss` if each version has two or more holders, or if fewer than four agreeing disks are verified.

## Correction: only proved disks count

The first version also counted rebooted disks that are recent by `max_unconfirmed_outage`. An independent model tester then lost an acknowledged revoke with a leader's image and one restored snapshot,
in three of three seeds, where version 0.4.0 had waited (`TestColdStartKeepsTheOnlyCopyOfARevoke`). The cold start's inputs there equal those after plain reboots, so that case needs an operator again.
