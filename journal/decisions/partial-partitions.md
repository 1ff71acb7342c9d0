# Partial partitions

## Problem

With b1 leading, b2 was cut off from sites a and c, and b1 from c1. The voters a1, a2 and c1 were healthy and connected, but c1 refused without end. The leader cost counted missing
links, and b1 and a1 each lacked one, so the better placed b1 kept leading. It did not matter to the cost that b2 could not serve under any leader.

Simulator seed 1058529 was related. A leader failed late, the first voter in the campaign order had no link to c1, and its handover waited for the 3 s that guard against jitter in the round trips.

## Options

| Option | Result |
|---|---|
| Count only the peers that reach a majority | Reasoned only. It fixes this case, but not the one in which b2 keeps two links to voters that have none with each other. |
| Forward appends and proposals through a third voter | Not built. It would also serve a voter that is in no connected majority. But the defense against memory images judges each sender by its own link, and a forwarded append would bypass it. |
| **Count the peers that belong to a connected majority** | Chosen. A lease request names the voters that its sender lacks, and says whether the sender is in a triangle. Both fields are empty in a healthy cluster, and a node of an older release counts as fully linked. |

A suitable leader always exists among five voters. If one has all four links, it will do. Otherwise the triangles cover at most four voters, and two triangles on four voters share an edge,
whose ends reach all four. `TestHandoversEndAtALeaderOfEveryConnectedMajority` confirms for all 1,024 graphs that handovers between neighbors stop only at such a leader.

## Each change, in the simulator

| Change | Without it | With it |
|---|---|---|
| The cost counts connected majorities | c1 refuses without end in the first case. | It serves within 2 s, of which 1 s detects the broken link. |
| A better connected successor is chosen after 0.5 s instead of 3 s | c1 still refuses after those 2 s. | |
| The best connected voters campaign first | After the election of a leader with a broken link, c1 has no log for another 0.6 s. Its checks continue, and its writes wait. | One election suffices. |

The three healthy voters served after 4 s in all of 2,880 random partial partitions. A fifth of the seeds now end with one.

## Slow elections

Two of the first 22,800 seeds with these partitions failed, because a racing check waited for over 3 s. In both, one follower still heard a leader that had no majority, and another voter had a hung disk.
The follower refused its vote until Raft's quorum check deposed the leader, which takes up to 1.4 s. A handover to a voter that the leader could not reach restarted that timer. The follower then had the longest log, so only it could win.
But it had missed a term, which wasted its one ordered campaign, and the rest was left to Raft's random timer.

| Version | A write across that fault, five seeds |
|---|---|
| Only repeating a campaign after learning of a higher term | 2.69 to 2.76 s |
| Only running Raft's timer four times as fast at a leader without a majority | 2.63 to 2.96 s |
| **Both** | 1.99 to 2.12 s |

A successor must now also have answered a recent round.
