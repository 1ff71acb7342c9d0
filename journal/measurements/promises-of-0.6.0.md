# The promises of version 0.6.0 on real processes

Models that wrote none of the product extended the [external history checker](promises-of-0.5.0.md) to name prefixes, linked people, old operation IDs in batches, hung and full disks, rolling restarts and an accepted data loss.
It detected each of 84 planted violations in at least one of two histories. Another model [reviewed its changed rules](review-of-changed-tests-in-0.6.0.md). It is not in the repository.

The runs below shared one overloaded machine, so they say nothing about the limits on time.

| Commit | Runs | Result |
|---|---|---|
| 3580e0e1 | Seven histories of 110 to 300 s on five and six voters under both `host_clock` settings, with about 730,000 compared checks | No lost write and no wrong check. They found the [exposed nested tenant](../bugs/role-removal-exposes-nested-tenant.md), and shorter ones a [failing replay](../bugs/replay-fails-for-rule-on-deleted-set.md). Both are fixed. |
| 7d8279c7, which has the final protocol | Histories on five and six voters, and two with nodes of version 0.5.0 | No lost write and no wrong check. Two recoveries exceeded 30 s on saturated cores. |
| ec8616ba | One history | The same, with one such recovery. `Explain` twice showed an [uncertain candidate](../bugs/explanation-contradicts-its-decision.md). |

The checker does not cover SCIM, tokens, backups, promotions or expiry storms. For a memory image, it restores only the files and the witness's page.

A model also opened the data, backups and audit exports of versions 0.1.0 to 0.5.0, and the audit archives from version 0.2.0 on, without a loss.
