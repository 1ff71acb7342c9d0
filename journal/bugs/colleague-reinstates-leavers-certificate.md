# A command for a colleague reinstated a leaver's certificate

- **Found by:** a model that tested the fixes of people in version 0.6.0.
- **Symptom:** two users stayed one person after the correction of a shared `externalId`, and SCIM offboarded one. `reinstate-subject` for the other reinstated the leaver's certificate. So did `person confirm --returning`, once SCIM had deleted the leaver.
- **Cause:** `isOffboarded` accepted any active user of the person, and `listOrphanedLinks` ignores deleted users.
- **Fix:** both commands skip the linked subjects that links and external IDs connect only to inactive or deleted users (`listDisconnectedLinks`). The former names of one deleted user count as connected.
- **Cost:** if SCIM has replaced a user by a creation and a deletion, and later changed its `externalId`, a subject that was linked to the deleted user needs `--override-offboarding` after a suspension. Linking it to the present user avoids that.
  No write distinguishes this from a deleted leaver and a corrected colleague.
- **Tests:** `TestCommandForAJoinedUserKeepsALeaversLinkSuspended`, `TestLinkOfADeletedAccountIsReinstatedWithItsPerson`, and for the cost the expected failure `TestKnownIssueLinkOfAReplacedUserStaysSuspendedAfterACorrection`.
