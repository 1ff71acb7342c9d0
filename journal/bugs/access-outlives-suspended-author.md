# Running access outlived its entitlement's author, and a delegation its delegate's removal

- **Found by:** the manual had admitted both.
- **Symptom:** access that a suspended issuer's entitlement had granted ran to its end. So did a delegation to a bot that an update had removed.
- **Cause:** both were tested only when access was created.
- **Fix:** with the rule `AccessEndsWithItsAuthority`, the suspension and the update revoke that access by derived writes. A suspension must never be refused, so beyond 2 MiB of requests it revokes the entitlement, which takes one write.
- **Cost:** SCIM's rename of an author also ends the running access. An update that would end over 5,000 delegations is refused. The upgrade ends no access of earlier suspensions and updates.
- **Tests:** `TestNoWriteUsesAnAuthorityThatHasEnded`, `TestSuspensionRevokesAnEntitlementWithTooManyRunningRequests` and `TestUpdateEndsTheDelegationsToRemovedDelegates`.
