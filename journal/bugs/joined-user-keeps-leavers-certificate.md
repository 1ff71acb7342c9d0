# A user that stayed joined after a correction kept a leaver's certificate working

- **Found by:** a model that tested the [separation of corrected users](corrected-external-id-keeps-users-joined.md), before its release.
- **Symptom:** users had shared an `externalId`, and stayed one person after its correction, because that person had a deleted user. The offboarding of one left its linked certificate working.
- **Cause:** any active user of a person prevented the offboarding of all its linked subjects.
- **Fix:** with the rule `InactiveUsersSuspendLinks`, an offboarding follows the links and the shared external IDs from its user, and suspends the linked subjects that it reaches unless it reaches an active user too.
  A correction does the same for the inactive users, and `--returning` for another user skips those subjects. The users stay one person, so no new approval becomes possible.
- **Still open:** if SCIM deletes the leaver before the correction, the writes equal those of a rename by a creation and a deletion, after which the certificate must work.
  A person from before format 6, or one with a link to a subject that has left it, has no complete record of its links.
- **Cost:** if the corrected user was the certificate's holder after all, an admin must reinstate the certificate, and its grants are lost.
- **Tests:** `TestUserThatStaysJoinedDoesNotKeepALeaversLink`, `TestLinkedSubjectIsSuspendedWhileItsUsersAreInactive`.
  `TestKnownIssueCorrectionAfterADeletionKeepsALeaversLinkWorking` and `TestKnownIssuePersonFromFormat5KeepsALeaversLinkWorking` are expected to fail.
