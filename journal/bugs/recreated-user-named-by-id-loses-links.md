# With subjects from `externalId`, a user that was created again lost its links

- **Found by:** a model that ran the same random SCIM histories with both values of `subject_attribute`, before the release of version 0.6.0.
- **Symptom:** SCIM deleted a user and created it with the same UUID, and an admin reinstated its linked certificate. A later offboarding or suspension of the user missed that certificate.
- **Cause:** an `externalId` that equals the end of its subject counted as a nickname, so it identified no person.
- **Fix:** with the rule `SubjectsFromIDsIdentifyPeople`, such an ID is compared with the `userName` instead. If it is a generated ID, the user joins the person of its subject, unless a correction had released that subject.
  The subject still counts as reused, so no role returns, and the links stay suspended until an admin reinstates them.
- **Cost:** none.
- **Tests:** `TestRecreatedUserThatIsNamedByItsIDKeepsItsLinks`, `TestSubjectIdentifiesAPersonOnlyAsAGeneratedIDThatWasNotCorrected`.
