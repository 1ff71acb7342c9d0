# `audit export --follow` waited forever once all nodes had moved

- **Found by:** an independent model tester of the operations.
- **Symptom:** it printed `waiting: UNREACHABLE`, and exported nothing more.
- **Cause:** every command disabled discovery.
- **Fix:** `audit export`, `watch` and `exec` discover nodes, unless `--node` is given.
- **Cost:** one status call a minute.
- **Tests:** `TestFollowingExportDiscoversNodes`.
