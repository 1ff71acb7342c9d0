# Requested access was revoked although a shorter membership remained

- **Found by:** the manual had admitted it.
- **Symptom:** access that could be delegated, and that of a formerly named requester, ended at once.
- **Cause:** a delegation would have outlasted its shortened parent, and a named requester's path was not replaceable.
- **Fix:** with the rule `DelegationsAreShortened`, the write shortens the delegations too, and revokes those that would start later. With `RequestsFollowTheirEligibility`, a request without a stored group can take a path.
- **Cost:** beyond about 16,000 delegations in one log entry, the access is still revoked.
- **Tests:** `TestDelegationsAreShortenedWithTheirAccess` and `TestAccessOfAFormerlyNamedRequesterIsShortened`.
