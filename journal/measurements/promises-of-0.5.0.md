# The promises of version 0.5.0 on real processes

A model that wrote none of the product extended an external history checker to deny rules, conditions, atomic batches and scoped checkers. The checker detected all 38 wrong records that were planted to test it.
It records the clients' requests and answers on a dev cluster for 140 s, under load and under overlapping kills, pauses, freezes, partitions, reboots, lost disks and clock faults. It is not in the repository.

| Voters | `host_clock` | Checks at 4ab228e | Checks at a3b4879, which has the final product code | Episodes of faults at a3b4879 |
|---|---|---|---|---|
| Five, and a check replica | `continuous` | 155,935 | 189,460 | 16 |
| Five | `may-freeze` | 70,324 | 87,633 | 12 |
| Six | `continuous` | 178,704 | 173,168 | 10 |
| Six, with one confirmer | `may-freeze` | 103,361 | 148,507 | 12 |

The four runs at a3b4879 had no violation. At 4ab228e, the run of five `may-freeze` voters reported two calls of `Explain` while writes stalled. Their decision was `EXPIRED`, which was right,
but the candidate grant had `VALIDITY_UNCERTAIN`, where the checker expects `EXPIRED`. The code does that on purpose while a delayed renewal is possible.

Thirteen runs at f00ca69 had no wrong answer or lost write. Some broke the checker's limits on time, at 30 to 45% steal: three sessions ended 1.1 to 2.4 s after a revoke's acknowledgement, where 1 s is promised,
writes stalled for up to 4.6 s, and one recovery took 32 s. The checker's model was corrected twice to documented behavior: the revocation of a named requester's access, and the counts of a removal without a clock.

Thirteen scripted procedures on a reduced membership passed at f00ca69 and at 4ab228e. They cover backups and restores, the rotation of keys and of the authority, the replacement of machines, and a data loss.

A dev cluster's `template.json` lacks its check replicas, so `backup verify --nodes-from` refuses a backup that one of them signed. That is not fixed.

The runs do not cover tenants' name prefixes, scoped auditors, grants to everyone, delegations in atomic batches, memory images, or policy during an upgrade.
