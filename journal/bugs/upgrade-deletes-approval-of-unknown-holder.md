# Format 6 deleted a certificate's approval, and refused those for a service account

- **Found by:** a model that tested the fixes for version 0.6.0, before its release.
- **Symptom:** a certificate's approval from before the upgrade was deleted by the next approval, unless an admin had already named its holder. No unmarked certificate could approve the request of a Kubernetes service account.
- **Cause:** an approval with an unknown holder counted as void, and every token counted as a sign-in.
- **Fix:** the approval stays, and further ones are refused until its holder is known. A service account's token is exempt.
- **Cost:** a token of `token_issuers` still counts as a sign-in, because that issuer can be a second provider of people. Certificates that approve a CI job's requests need `person link`.
- **Tests:** `TestEarlierApprovalCountsOnlyOnceItsHolderIsKnown` and `TestCertificateApprovesTheRequestOfAServiceAccount`.
