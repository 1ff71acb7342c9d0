# A suspension did not cross between a person and the subject of its token

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** suspending the new name in a token left the person's certificate and grants working. Suspending the person left the grants of that name.
- **Cause:** no index led from a token ID or an external ID to a subject.
- **Fix:** format 6 indexes subjects by those digests, and `FindWholePerson` follows the index. It does not cross between two people with the same external ID, because an admin has unlinked those. A 33rd subject of one token ID is refused.
- **Cost:** a subject that has never requested or approved access is still unknown, because checks and reads write nothing.
- **Test:** `TestTokenIDConnectsItsSubjectToTheLinkedSubjectsOfItsPerson`, `TestTokenIDUndoesNoUnlink` and `TestEveryKeyLeadsToTheWholePersonInAnyOrderOfWritesAndUpgrades` in `internal/state/writes/provisioning`.
