# `import --create-groups` imported nothing if a row granted to everyone

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** every run failed with `create groups: INVALID_ARGUMENT`.
- **Cause:** the importer tried to create the group `*`.
- **Fix:** it skips that name.
- **Test:** `TestImportDoesNotCreateTheGroupOfEveryone`.
