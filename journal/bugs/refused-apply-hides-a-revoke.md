# After a refused `apply`, the next run undid a revoke by hand

Found by a model that tested the fixes for version 0.6.0.

- **Symptom.** A run that changed a grant was refused, an admin revoked the subject, and the reverted file issued the grant again.
- **Cause.** The `ended` marker is stored before the revoke, and stayed on the live record when the revoke failed.
- **Fix.** A run that fails or gets a signal reads the state again, and releases the markers of live records. [A later fix](killed-apply-hides-a-revoke.md) has removed those markers, and this step with its cost.
- **Test.** `TestRefusedApplyDoesNotHideALaterRevokeByHand`
- **Cost.** A failed run ends up to 5 s later. A run with an unknown outcome [releases none](interrupted-apply-withholds-members.md).
