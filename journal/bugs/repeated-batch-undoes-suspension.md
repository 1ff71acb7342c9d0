# A repeated batch undid a suspension under another name

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** during a clock outage, the suspension in `[reinstate_subject A, suspend_subject B]` ran first, and the repeated reinstatement ended it. B was linked to A, or another letter case of it.
- **Cause:** `listTargets` gave a suspension only its exact subject as a target, although both writes cover the whole person.
- **Fix:** a suspension also has the target without a name that a deprovisioning has. For such a target, a write is ordered against the next and the last removal of its batch.
  A test now runs each pair of sample writes in both orders. It found more pairs, which `appendIndirectChanges` orders: changes of SCIM users against reinstatements, links, grants and memberships,
  `add_member` against `remove_directory_member`, `unlink_subject` against a reinstatement, and a deny rule against changes of its action sets. Another model had shown that last pair on a cluster.
- **Cost:** after a temporary failure, a reinstatement is also refused if a later write of its batch has suspended another person. The caller sends it again with a new ID.
- **Tests:** `TestEveryPairOfWritesWhoseOrderMattersIsOrdered` and `TestRepeatedBatchReinstatesUnlessALaterWriteSuspends`.
