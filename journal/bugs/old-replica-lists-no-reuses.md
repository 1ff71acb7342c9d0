# Partly open: at nodes of version 0.5.0, `apply` and Terraform gave a leaver's rights to a new hire

Found by a model that tested the upgrade to version 0.6.0.

- **Symptom.** The new provider created a leaver's admin role for the next user of that subject, while the nodes still ran version 0.5.0.
- **Cause.** [The fix](terraform-recreation-accepts-a-reuse.md) needs the reuses that a replica lists, and no response of version 0.5.0 has them.
- **Fix.** In format 5, a plan searches the audit log for each SCIM user to whom it would give a new right. The subject counts as reused if another entry has had it, if its entry has been offboarded and has had another `externalId`, or if an admin has confirmed a new hire. A first attempt searched only the security records, which lack SCIM's writes. A second missed a new user in another letter case, which a model found with random histories, so the plan also looks users up by name.
- **Still open.** The search misses a former user whose events have left the audit log, after 90 days by default. It also misses one whose letter case is neither the declared one, the new user's nor lowercase. Only a refusal of every new right of a SCIM user would cover that, and it would stop ordinary runs for the whole upgrade.
- **Test.** `TestPlanFindsAReuseAtAReplicaThatListsNone` and `TestReuseThatWasAcceptedAtAnOldReplicaStaysAccepted`. `TestKnownIssueOldReplicaHidesAReuseWhoseLeaverHasLeftTheAuditLog` is expected to fail.
- **Cost.** Up to three audit searches for each such user, only in format 5. If the search finds another log index than the replicas list, the reuse must be accepted again after the upgrade.
