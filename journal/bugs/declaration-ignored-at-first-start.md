# `saved_mark_beyond_restore` took full effect only at the second start

- **Found by:** an independent model tester of storage.
- **Symptom:** with a site down, one reboot stopped the cluster despite the setting.
- **Cause:** a node announced that it never resumes from an image only if its previous process had the setting too.
- **Fix:** it announces the declaration itself.
- **Cost:** none.
- **Tests:** `TestMarkBeyondRestoreAppliesFromTheFirstStart`.

The tester's script passes with its mark files on another file system, as [that setting now requires](unchecked-operator-statements.md).
