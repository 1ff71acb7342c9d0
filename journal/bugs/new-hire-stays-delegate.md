# A new user with a leaver's name stayed a delegate

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** a requester could pass approved access to the new user, whom no admin had named.
- **Cause:** `findAppointment` ignored `delegates`.
- **Fix:** with the rule `DormancyCoversEveryAppointment`, a reuse removes a delegate in any letter case, and an activation makes it dormant. `IsDelegate` decides for delegations, renewals and updates.
- **Cost:** reuses and activations from before format 6 are not repaired.
- **Tests:** `TestNextHolderOfANameIsNoDelegate`.
