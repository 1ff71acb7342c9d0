# `replay-audit` repeated the widening of a condition

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** after a restore to before a wrong change of a condition, the replay made that change again and counted it as a revocation.
- **Cause:** it repeated the last lost put of each condition, because any put can have narrowed it.
- **Fix:** it puts the conjunction of the restored and the lost version. A deny rule still gets its last lost version, as its manual states, and the help text now says so.
- **Cost:** a lost widening stays lost, like a lost grant, until the operator puts the condition again.
- **Test:** `TestReplayNeverWidensACondition`.
