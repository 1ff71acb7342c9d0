# A leaver's dormant entitlement granted again

- **Found by:** two models that tested version 0.5.0.
- **Symptom:** it granted once the name's new holder was an issuer. If the leaver had the role through a certificate's group, the activation sufficed.
- **Cause:** `checkAuthorRole` never read the dormant authorships.
- **Fix:** with the rule `DormancyCoversEveryAppointment`, a dormant author counts as suspended.
- **Tests:** `TestDormantEntitlementGrantsNothingOnceTheNewHolderIsAnIssuer`, `TestNoWriteUsesAnAuthorityThatHasEnded` and `TestEntitlementOfAReturningAuthorGrantsAfterTheConfirmation`.
