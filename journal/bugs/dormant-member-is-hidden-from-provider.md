# A read of a SCIM group omitted its dormant members

- **Found by:** a model that tested the dormancy of a returning user's groups, with a mock provider. Version 0.5.0 had the bug only for a changed nickname.
- **Symptom:** a provider that reads a group before it removes a member sent no removal for an unconfirmed user. `person confirm --returning` then restored that membership.
- **Cause:** an activation moves the assignments into the dormancy, and reads saw only assignments and memberships.
- **Fix:** with the rule `DormantMembersAreListed`, a user's assignments also record its dormant groups, which reads list and removals delete. A replacement that names a dormant member changes nothing, because it can be the list that the provider has read. An addition applies at once. The migration lists the earlier dormant groups.
- **Cost:** a new hire gets one of the leaver's groups by a replacement only after `--new-hire`, when the provider sends it again.
- **Tests:** `TestProviderSeesAndRemovesADormantMember`, `TestDormantMemberIsListedUntilItsOwnActivationIsDecided` and `TestDormantMemberIsListedFromFormat6`.
