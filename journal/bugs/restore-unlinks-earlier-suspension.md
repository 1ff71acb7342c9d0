# After a restore, a person escaped an earlier suspension

- **Found by:** an independent model tester of the replay.
- **Symptom:** a lost user was deleted under an admin's suspension from before the backup, or of another spelling. After the recovery, the same `externalId` was admitted under a new name.
- **Cause:** the replay linked only lost suspensions of the exact subject to external IDs.
- **Fix:** it also links a deleted user to a suspension of any spelling, and to a restored one that the lost history never ended.
- **Cost:** one list of the suspended subjects, and two writes for each such user.
- **Tests:** `TestReplayLetsARestoredSuspensionOrThatOfAnotherSpellingFollowALostUser`.
