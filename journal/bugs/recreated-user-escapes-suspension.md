# A suspended user with a nickname escaped by a deletion and a creation

- **Found by:** the manual had admitted it.
- **Symptom:** Entra ID's default mapping sends a nickname as `externalId`. A suspended user that it deleted and created under another name was admitted.
- **Cause:** a nickname identifies nobody.
- **Fix:** with the rule `SuspensionsFollowNicknames`, a new user with the nickname and the domain of a suspended one is suspended too, whether the provider deletes that one before or after. They stay two people. Making it unconfirmed was rejected, because the groups that a provider then adds apply at once. Suspending it only at the other's deletion was rejected too, because it works until then, and a stranger would lose its grants.
- **No fix is possible** for another nickname or domain. The default mapping sends no immutable ID, so the provider's requests are byte for byte those for a deletion and an unrelated new hire. A rule that suspends one suspends every new hire.
- **Cost:** a stranger who gets that nickname needs `reinstate-subject`.
- **Tests:** `TestRecreatedUserWithANicknameKeepsItsSuspension`, `TestSuspensionFollowsAnExternalIDUnlessItIsANickname`. `TestKnownIssueUserWithAnotherNicknameOrDomainEscapesItsSuspension` is expected to fail.
