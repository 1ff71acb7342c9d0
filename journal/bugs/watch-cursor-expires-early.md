# A watch's cursor expired after 128 MiB of audit records

- **Found by:** an independent model tester of the clients.
- **Symptom:** `CURSOR_EXPIRED` after about 14 minutes of the reference load, instead of an hour.
- **Cause:** a watch read only the records in the state.
- **Fix:** it reads earlier ones from the archive, as an export does. A replica without them answers `RECOVERING`, on which the SDK asks another.
- **Cost:** such a watch decodes segments. Records that the disk budget has dropped still expire it.
- **Test:** `TestWatchResumesFromTheArchive`.
- **Later:** after the floor had stepped by hours, the cursor of the shared feed expired, which also ended a new watch with a valid cursor. The feed now restarts, and each watcher is judged by its own cursor (`TestFeedContinuesAfterItsOwnCursorHasExpired`).
