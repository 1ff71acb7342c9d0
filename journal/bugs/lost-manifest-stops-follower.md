# A lost `manifest.json` stopped `backup follow`

- **Found by:** a model that tested the changes since version 0.5.0.
- **Symptom:** if the newest generation's manifest was deleted or damaged, the running command took no new backup, and exited at each later start.
- **Cause:** the verification of a generation omitted the manifest, and the start required it.
- **Fix:** the running command writes it again from memory, and a start derives it from the generation's backup. Both then take a new backup.
- **Test:** `TestFollowRebuildsALostManifest`, `TestRunningFollowerReplacesAGenerationThatLostAFile`, and `TestUpload`, scenario "a lost manifest stops no upload".
