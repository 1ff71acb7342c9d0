# A lowered floor revived a former user's certificate

- **Found by:** a model that reviewed the reuse of subjects.
- **Symptom:** a certificate from a clock that ran ahead authenticated as the subject's next user once its start arrived.
- **Cause:** the restore moved the reuse to the present, before that start.
- **Fix:** from format 4 the subject also refuses the issue times that the wrong clocks can have shown before the reuse. That assumes one offset, which the issuer shared.
- **Cost:** the present user's credentials with those issue times are refused too. The period is at most that from the last correct time to the restore.
- **Tests:** `TestCertificateFromTheWrongTimeNeverAuthenticatesAsTheNextUser`.
