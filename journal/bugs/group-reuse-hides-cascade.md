# The reuse of a group's name hid what its deletion had ended

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** If a name was reused before the deletion's audit record was sealed, past lookups listed elevations that it had revoked, and audit
  searches lost or misdated the ends of its memberships.
- **Cause:** the ends by cascade were derived from the name's present record and root, which the reuse replaces.
- **Fix:** the traversal finds the root among the revoked roots, and selects memberships by their own creation and revocation. Segments that are
  already sealed keep their ends.
- **Test:** `TestPastLookupOmitsARevokedElevationAfterAGroupIsReused`, `TestSearchKeepsAMembershipEndAfterAGroupIsReused`.
