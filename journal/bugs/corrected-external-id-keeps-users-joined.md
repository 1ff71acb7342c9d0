# Users stayed one person after their shared external ID was corrected

- **Found by:** the manual had admitted it.
- **Symptom:** the suspension of one suspended the other.
- **Cause:** a person did not record why its users were joined.
- **Fix:** with the rule `CorrectedExternalIDsSeparate`, a person stores the pairs of subjects that an admin has linked. A correction gives each side the subjects that links connect to it, and separates them if that divides all subjects.
- **Not separated:** with a deleted user, an unconfirmed activation, a link to a subject that has left the person, or a link from before format 6, the state does not show to which user each subject belongs. A wrong guess would let someone approve their own request. The same holds for a linked user with another external ID, for which no fix was tried.
- **Undone:** separating a deleted user that had existed beside the corrected one. That [let a certificate approve its holder's request](correction-separates-own-certificate.md).
- **Cost:** up to 16 stored links for a person.
- **Tests:** `TestCorrectedExternalIDSeparatesUsersThatNoAdminHasLinked`, `TestCorrectedExternalIDSeparatesUsersWithTheirLinkedSubjects`, `TestLinksOutlastARenameAndAnEarlierCorrection`, `TestCorrectedExternalIDKeepsADeletedUserAndItsLinks`. `TestKnownIssueUsersStayOnePersonAfterACorrection` is expected to fail.
