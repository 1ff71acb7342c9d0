# A deleted group of an entitlement, or a removed set of a deny rule, blocked every removal of a file

Found by a model that tested the fixes for version 0.6.0.

- **Symptom.** The run wrote nothing, so removed subjects kept their access and the rule was not renewed.
- **Cause.** The trial refused the reference.
- **Fix.** The entitlement is updated without the group. If it would lack requesters or approvers, it stays unless its other terms differ. The rule keeps its stored actions and is renewed. Both are reported, with the exit code 2.
- **Test.** `TestDeletedGroupOfAnotherOwnerDoesNotBlockAFile`, `TestRemovedSetOfADenyRuleDoesNotBlockAFile`, `TestUnchangedEntitlementOutlastsTheDeletionOfItsApprovers`.
