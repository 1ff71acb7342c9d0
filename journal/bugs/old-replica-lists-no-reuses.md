# Open: at nodes of version 0.5.0, `apply` and Terraform give a leaver's rights to a new hire

Found by a model that tested the upgrade to version 0.6.0.

- **Symptom.** The new provider created a leaver's admin role for the next user of that subject, while the nodes still ran version 0.5.0.
- **Cause.** [The fix](terraform-recreation-accepts-a-reuse.md) needs the reuses that a replica lists, and no response of version 0.5.0 has them.
- **Why it is open.** The programs of version 0.5.0 do the same, and it ends with the last node's upgrade. Only the audit log shows a reuse there, for 90 days. No search of it has been tried.
- **Test.** `TestKnownIssueReplicaThatListsNoReusesLetsANewHireGetTheLeaversRole` is expected to fail.
