# A suspended user with a nickname escaped by a deletion and a creation

- **Found by:** the manual had admitted it.
- **Symptom:** Entra ID's default mapping sends a nickname as `externalId`. A suspended user that it deleted and created under another name was admitted.
- **Cause:** a nickname identifies nobody.
- **Fix:** with the rule `SuspensionsFollowNicknames`, a new user with the nickname and the domain of a deleted, suspended one is suspended too. They stay two people. Making it unconfirmed was rejected, because the groups that a provider then adds apply at once. With another nickname or domain, the requests equal those for a stranger.
- **Cost:** a stranger who gets that nickname needs `reinstate-subject`.
- **Tests:** `TestRecreatedUserWithANicknameKeepsItsSuspension`.
