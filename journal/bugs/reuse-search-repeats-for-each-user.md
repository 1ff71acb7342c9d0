# In format 5, `apply` searched the audit log once for each new user

Found by a model that tested the fixes for version 0.6.0 with 4,000 SCIM users.

- **Symptom.** With 100,000 grants in the audit log, a file with 300 new members took 88 s, and one with 4,000 failed with a timeout.
- **Cause.** [The search for reused names](old-replica-lists-no-reuses.md) ran for each subject, and each run read nearly the whole log.
- **Fix.** For more than 32 users, the plan reads the log once and keeps the changes of SCIM entries.
- **Test.** `TestPlanForManyUsersReadsTheAuditLogOfAnOldReplicaOnce`.
- **Cost.** That read transfers the whole retained log, so its time still grows with the log, until the upgrade is finished.
