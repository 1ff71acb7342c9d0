# Requested access ended with a group on which it no longer depended

- **Found by:** two models that tested version 0.5.0.
- **Symptom:** after an update had named the requester, leaving the former group still revoked the access. After an update had replaced the group, an extension was refused.
- **Cause:** an update did not store the new eligibility, and a removal looked only for stored groups.
- **Fix:** with the rule `RequestsFollowTheirEligibility`, both use `MatchRequester`, and store its result.
- **Tests:** `TestAccessRunsExactlyWhileItsRequesterIsEligible`, `TestNamedRequesterKeepsAccessWithoutItsFormerGroup` and `TestRequestMovesToTheGroupThatReplacesItsFormerOne`.
