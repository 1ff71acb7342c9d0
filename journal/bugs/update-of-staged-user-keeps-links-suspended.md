# An update of a user that had not started yet kept its certificate suspended

- **Found by:** a model that tested the fixes of people in version 0.6.0.
- **Symptom:** SCIM created an inactive user under a linked name, and updated it with `active: false`. After its first activation the linked certificate stayed suspended.
- **Cause:** the update counted as an offboarding, which cleared the suspension's `awaits_activation`.
- **Fix:** the deactivation of a user that has never been active keeps that field.
- **Still open:** a deletion clears it, even if another account of the person is activated later. That was left, because the deletion may be the offboarding of a person who only ever used the certificate.
- **Cost:** none.
- **Tests:** `TestRepeatedDeactivationOfAStagedUserKeepsItsLinksStaged`, and the expected failure `TestKnownIssueDeletionOfAStagedAccountKeepsItsLinksSuspended`.
