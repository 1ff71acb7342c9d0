# `doctor` only warned of expired server certificates

An independent model tester of the server's fixes found it.

- **Symptom.** Every new client's checks failed, and the finding was that of the day before the expiry.
- **Cause.** It predates [the SDK's refusal](sdk-trusts-ended-server-key.md) of such a server.
- **Fix.** After the expiry the finding is critical, and names the effect.
- **Cost.** None.
- **Test.** A case of the table in `internal/doctor/doctor_test.go`.
