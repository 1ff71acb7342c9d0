# Open: a restore admits a suspended user's other letter cases

- **Found by:** an independent model tester of the latest fixes.
- **Symptom:** a SCIM user is created or renamed after the backup, and an admin suspends it. After the restore and a complete replay, its lowercase certificate is accepted and gets break-glass access, until the provider pushes that user.
- **Cause:** the replayed suspension finds no directory entry with that subject, so it is exact.
- **Status:** open, with no fix attempted. The replay would have to create or rename the user's entry before the suspension.
- **Test:** `TestKnownIssueReplayedSuspensionOfALostUserIsExact`.
