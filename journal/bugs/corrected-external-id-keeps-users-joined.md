# Users stayed one person after their shared external ID was corrected

- **Found by:** the manual had admitted it.
- **Symptom:** the suspension of one suspended the other.
- **Cause:** a person did not record why its users were joined.
- **Fix:** with the rule `CorrectedExternalIDsSeparate`, a link marks its person, and a correction separates the users of an unmarked one that all had that ID. Still open: with a linked subject or an unconfirmed activation, the state does not show to which user each subject belongs, and a deleted user can be the same human's earlier account. A wrong guess would let someone approve their own request.
- **Cost:** a person that had several subjects before format 6 counts as linked, so its users still need `person unlink`.
- **Tests:** `TestCorrectedExternalIDSeparatesUsersThatNoAdminHasLinked`. `TestKnownIssueUsersWithALinkStayOnePersonAfterACorrectedExternalID` and `TestKnownIssueDeletedUserStaysInThePersonAfterACorrectedExternalID` are expected to fail.
