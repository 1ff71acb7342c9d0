# Open: the first run after a prune by version 0.5.0 omits the member

Found by a model that tested the fixes for version 0.6.0.

- **Symptom.** Version 0.5.0 prunes a member. If the very next run is of version 0.6.0, follows within an hour and declares it again, that run omits it as revoked by hand, and exits with 2.
- **Cause.** The removal has no reason that names its owner, and no run has seen the record undeclared.
- **Fixed part.** A run without a clock had the same effect. Its removals now [have that reason](killed-apply-hides-a-revoke.md) (`TestPruneNeedsNoMarker`).
- **Open part.** Only the audit log shows that a removal of version 0.5.0 named an owner. No search of it has been tried.
- **Test.** `TestKnownIssueFirstRunAfterAPruneWithoutAMarkerOmitsTheMember` is expected to fail.
