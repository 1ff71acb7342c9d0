# Six voters: reduction, expansion and promotion

## Problem

Five voters stop when a site of two is lost and a third voter reboots, and three reboots need an operator with the CA's key. On VMs they also need
sync leases, which stop three healthy voters in several cases. Six voters with quorums of four need no sync leases, but after a site's loss all four are needed.

## Models

`spec/resize.pml` checks leases, quorum rounds and confirmations across a reduction and an expansion, with one image and one restore. `spec/reducedstart.pml` checks the cold start.
Both were written before the code, and both changed the plan:

- The plan put the membership's index into every reply, so that an image could not count by an old membership. The model is safe without it: the joint membership
  and the wait for its release suffice, and it fails without either. The index stayed, as a lower bound on the barrier, because the end of a promotion needs it.
- The plan counted verified disks for unapplied changes too. That was built, with a scan of the log, and its mutant then passed the model. A log has at most one
  unapplied change, and each change keeps a half of its predecessor. The scan was removed.

The first `resize.pml` resumed its image once, and had 4.2 million states. An image that may forget at every step is stronger and needs 0.7 million.
No model has the promotion, or elections during a change. The simulator has both.

## Decisions

These were compared by reasoning, except where a test is named.

| Question | Options | Choice |
|---|---|---|
| What is a removed voter? | No member, a plain learner, or a standby that answers lease rounds | A standby. A learner sends no clock evidence, and looks like a broken link to every voter. The standby's Raft ID also remains while its node rejoins, so an expansion always has two IDs to restore. |
| Whose silence counts? | The leader's, or that of every responsive voter | Everyone's. In `TestVotersThatOnlyTheLeaderMissesStayMembers`, the leader's view alone removes two healthy voters. |
| When are the other four ready? | They have the released index, or the leader's whole log | The whole log. The first version failed `TestTwoHungDisksStopNoWriteOfSixVoters`: the released index stood still, so the leader proposed a reduction, which the two returning voters then committed against themselves. |
| Does a promotion change the node list or the membership first? | Either | The node list, by an ordinary `PutNode`. The promotion is then an expansion, survives any leader, and every log with its first entry knows that a cold start needs six. |
| When do sync leases end? | When all five have applied the promotion, or at each voter's own apply | Its own apply. The first needs a further replicated step, and never ends if a voter dies. |
| When does a frozen voter give up its Raft ID? | When three voters have run more, as among five, or when it can get a new one | When it can get a new one. The first version kept the rule of five, and a test on real processes found that not even `confirm-disks` ended the outage. |
| When does a promotion's joint membership start? | At once, or when all voters have answered the new one | When they have. Voters ignore a new voter for about 100 ms. In the first version, a site's loss in that time left no quorum that could restore the trust. |
| Does the new voter get the audit archive first? | Before, or afterwards | Afterwards, like a replaced voter. The five existing copies remain. |

## Measurements

`bench --workload polaris-vm --scale 0.02 --check-rate 8000 --write-rate 200 --duration 30s --faults lose-site-and-reboot --remote-standby` ran on seven to nine cores of an overloaded machine.
It cuts a site's power, reboots a third voter 5 s later, and then boots the site. No run had a wrong answer, and 4 to 48 of 240,000 checks failed.

| A voter honors a lease for | Longest revoke in ms, by lost site |
|---|---|
| 800 ms, as among five voters | a: 893; b: 885; c: 1,114, 1,049 and 1,212 |
| 600 ms | a: 737; b: 713; c: 680 and 672 |

The runs did not alternate. A lease is held for 400 ms, and the second 400 ms cover only a caller's stopped clock, which the default settings never use. Six voters therefore omit half of it.
410 ms would be safe too, but the same duration sets how long a holder may lag, and that was not measured.

## The limits of five voters, on six

| Case | On six voters |
|---|---|
| One young image under `continuous`, or beside two frozen voters | No wrong answer from a quorum. The image of a `continuous` machine can still use its own lease for 300 ms, because that takes no message. |
| The survivors are interrupted as a site fails; `host_clock` changes with a site down | They serve. |
| A missed reboot or a long broken link, with a site down | They serve. One voter that trusts the other three commits a reduction, and the rest then have quorums. |
| A slow clock beside a lost voter; two hung disks | Writes continue. Two hung disks among four reduced members are two failures of those members. |
| A different quorum is connected than served last | It serves until the reduction, and refuses afterwards. |

No protocol can avoid the last refusal and still survive the third failure. Let c be cut off, and b2 pause, so that a1, a2 and b1 alone acknowledge a revoke. Then a fails, c returns,
and b1 resumes from an image. Sites b and c cannot tell this from a run without the revoke and the image, so they must refuse in both.
A fixed membership of six serves there, but stops at every third failure for as long as the site is down. A site's outage lasts hours, and its return takes seconds.

Likewise, four voters wait if each of them distrusts one of the others, because both distrusted voters could be old images.
