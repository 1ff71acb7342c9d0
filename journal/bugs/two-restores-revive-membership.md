# After two restores, a member that SCIM had removed was allowed again

- **Found by:** an independent model tester of the operator's tools.
- **Symptom:** `ops` was created and renamed to `sre` between two backups. After the first restore, the push created the stored group `sre`, from which the provider removed a member. After the second, that member was in `ops`.
- **Cause:** the removal names another entry and another stored group.
- **Fix:** the replay also repeats it for the restored group that has the recreated one's external ID or first name. So it does where that group was the removed member.
- **Cost:** without an external ID, a rename in the earlier export must precede this. The command and the runbook therefore ask for the later export to be replayed last, but `accept-grants` does not verify that.
- **Test:** `TestReplayRemovesAMemberFromAGroupThatWasRecreatedUnderAnotherStoredName`.
