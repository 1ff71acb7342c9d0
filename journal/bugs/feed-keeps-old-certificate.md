# An agent's feed kept its old certificate

Found by an independent model tester of upgrades and node changes.

- **Symptom.** `authority retire` refused without end, because an agent with `--scope` still used that authority.
- **Cause.** The feed's connection was not bound to the certificate's lifetime.
- **Fix.** It is, and the agent resumes from its cursor.
- **Cost.** One reconnection for each renewal.
- **Test.** `TestFeedEndsWithItsCertificate`
