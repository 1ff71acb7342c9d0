# The replay kept a user whose name had passed to another

- **Found by:** an independent model tester of the tools and connectors.
- **Symptom:** after the backup, a user was renamed, another got its name and was deleted, and the first got the name back. After the restore, the deleted user's token acted as the first. If the other user had the name in another letter case, every run of `replay-audit` failed on the conflict of names.
- **Cause:** the replay deleted a restored entry only if the last holder of its exact subject was another entry.
- **Fix:** it deletes the entry if any later holder was another, in any letter case where subjects come from `userName`. The next push is then a reuse.
- **Cost:** the provider must create that user again, and the user needs new credentials.
- **Test:** `TestReplayDeletesAUserWhoseNamePassedToAnother`.
