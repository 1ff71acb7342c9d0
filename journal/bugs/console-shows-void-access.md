# Pages showed durations and access that did not count

Found by an independent model tester of the console.

- **Symptom.** A request showed 4 h although its membership had 3 minutes left. An inherited grant outlasted the nesting, a deleted action set looked normal, and nobody seemed to have revoked a pending request.
- **Cause.** Each page showed the stored record without those on which it depends.
- **Fix.** A read of a pending request has `membership_expires_at`. Inherited grants show the end of their path, deleted sets are marked, and the request names its cause. An extension after a new membership still fails, rightly: a grant ends with the membership under which it was given, and the error says to repeat the request.
- **Cost.** One more read on pages with action sets or inherited grants.
- **Test.** `TestRequestShowsThatAMembershipShortensIt`, `TestInheritedGrantShowsTheEndOfItsPath`, `TestPagesMarkADeletedActionSet`, `TestRevokedPendingRequestNamesItsCause`
