# Which history wins a cold start after data losses without a clock

## Problem

An accepted data loss raises the term to the present time, so that a copy of an abandoned disk wins no later cold start. That needs a witness or a certificate
authority whose dates advance. Without both, a second loss from the same surviving disks lands on the term of the first.
`TestAbandonedHistoryLosesAfterLossesWithoutAnyClock` then allowed a revoked grant, with one restored disk.

Each loss already had its own history ID. The cold start used it only to skip the comparison of hashes.

## Options

| Option | Verdict |
|---|---|
| The history of a majority of the disks wins | Wrong. A new history can have committed entries on three disks while two still await their transfer. One restore then gives its predecessor the majority. |
| Every voter stores the new history ID when it commits to the cold start | Sound, but changes the disk format and the result of applying a cold start entry, and does not cover a loss that version 0.4.0 accepted. |
| **Count the disks that have a history or have stored its founding term** | Chosen. Every voter already stores that term, which exceeds its last entry's by a million or more. Nothing stored changes. |

The holder of an abandoned history offers an empty log, and the others refuse to commit until it does. The selection of the winner is unchanged, so versions
0.4.0 and 0.5.0 cannot found two clusters. If that holder runs 0.4.0, the cold start waits until it is upgraded or emptied.

Two details came from reasoning about the first draft:

- The abandoned disk must not supply the founding term either. After an interrupted attempt, the other disks would appear to await its history.
- Three restored disks beside two current ones look like the reverse. That is outside the fault model, but the terms used to decide it correctly. If the minority has
  both the higher term and the higher time floor, the cold start therefore waits for an operator.

The terms still follow the clock, because they select the surviving log when an operator accepts a further loss. No count is valid then.

## Cost

A cold start that meets an abandoned disk with a higher term needs a second attempt, 3 s later. No Spin model covers two losses.
