# A rotation of all keys left a gap in the log of `backup follow`

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** if all keys were rotated while the follower was down, and the Raft log had moved on by 64 MiB, the follower logged a gap. No time in that gap could be restored from its directory.
- **Cause:** `readArchivedSpan` signed again only the segments of the voter's present key, because others can write to a shared archive directory.
- **Fix:** the voter also serves a file whose hashes lead to a segment of its present key, or to a released entry of its Raft log. It does not trust its earlier keys, which may have been stolen.
- **Cost:** the first such request reads the files up to the rotation once.
- **Test:** `TestVoterServesTheEntriesThatItArchivedWithEarlierKeys`, `TestVoterServesNoForgedEntryFromItsArchive`.
