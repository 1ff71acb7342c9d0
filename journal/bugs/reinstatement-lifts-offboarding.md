# A reinstatement also lifted an offboarding

- **Found by:** a model that reviewed the known issues of version 0.5.0.
- **Symptom:** `reinstate-subject` made the credentials and roles of a user that SCIM had deactivated work again.
- **Cause:** only the person's other subjects were tested for an offboarding.
- **Fix:** from format 6 the named subject is tested too. The write is refused unless it has `overrides_offboarding`. Lifting only the admin's suspension was rejected: the audit log would end with a reinstatement of a subject that is still suspended.
- **Cost:** a script that reinstates offboarded subjects needs `--override-offboarding`.
- **Test:** `TestReinstatementLiftsAnOffboardingOnlyOnRequest` in `internal/state/writes/provisioning`.
