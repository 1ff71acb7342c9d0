# Open: a suspension from before the upgrade stays exact

- **Found by:** an independent model tester of the latest fixes.
- **Symptom:** an admin suspends SCIM's `user:Alice` under the third release. In format 4, `user:alice` is still accepted, also after a push.
- **Cause:** only the execution of a suspension sets `IgnoresCase`.
- **Status:** open, with no fix attempted. It needs a migration that also ends the grants and requests of each spelling. docs/upgrading.md prescribes a second suspension.
- **Test:** `TestKnownIssueSuspensionFromFormat3IsExact`, which also checks that second suspension.
