# The holder of a certificate and a sign-in could approve their own request

- **Found by:** the manual had admitted it.
- **Symptom:** until an admin linked the two subjects, they counted as two people, also as two approvers.
- **Cause:** nothing in the two credentials shows their holder, and the default assumed that they differ.
- **Fix:** with the rule `ApprovalsNeedKnownHolders`, an approval that would mix the two kinds is refused until the certificate's person has a sign-in or a SCIM user, or `person link --no-sign-in` has marked it. An earlier approval of that kind blocks further ones until then.
- **No fix is possible** for the suspension of a certificate that nobody has linked. Its subject is any text that its authority chose, so the log is the same whether one human holds both credentials or two do. Suspending on a resemblance of names would revoke a stranger's grants for good.
- **Cost:** one command for each certificate that takes part in requests with sign-ins, and the field `has_no_sign_in`. Break-glass is unaffected.
- **Tests:** `TestCertificateCountsBesideASignInOnlyWithAKnownHolder`, `TestApprovalAcrossKindsOfCredentialNeedsAKnownHolderFromFormat6` and `TestEarlierApprovalCountsOnlyOnceItsHolderIsKnown`. `TestKnownIssueSuspensionMissesAnUnlinkedCertificate` is expected to fail.
