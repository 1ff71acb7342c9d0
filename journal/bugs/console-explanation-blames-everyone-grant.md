# A conditional grant to everyone hid the cause of a refusal

Found by a model that tested the console of version 0.5.0.

- **Symptom.** The heading was "condition failed" for a typo, a revoked grant or a wrong action. A removed member also saw a grant that its group got later.
- **Cause.** The page showed the check's reason, which is that of the grant nearest to an allow.
- **Fix.** The heading comes from the subject's other grants, and the grant to everyone has its own line. Only an auditor's page shows a grant that began after the membership ended.
- **Test.** `TestPagesAccountForPoliciesAndPeople`
