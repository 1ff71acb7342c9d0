# Users stayed one person after their shared external ID was corrected

- **Found by:** the manual had admitted it.
- **Symptom:** the suspension of one suspended the other.
- **Cause:** a person did not record why its users were joined.
- **Fix:** with the rule `CorrectedExternalIDsSeparate`, a link marks its person, and a correction separates the users of an unmarked one that all had that ID. Still open: with a linked subject or an unconfirmed activation, the state does not show to which user each subject belongs, and a wrong guess would let someone approve their own request.
- **Cost:** a link of two SCIM users from before format 6 has no mark, and ends if they then share an ID and one gives it up.
- **Tests:** `TestCorrectedExternalIDSeparatesUsersThatNoAdminHasLinked`. `TestKnownIssueUsersWithALinkStayOnePersonAfterACorrectedExternalID` is expected to fail.
