# The manual's rules for a watch kept a connection open after a scheduled deny rule had started

- **Found by:** a model that tested the clients of version 0.5.0.
- **Symptom:** a program that checked again after every event still had its connection 10 s after the rule's start.
- **Cause:** the rules relied on events for every end by time, but the start of a rule and the end of a condition have none. Only the allow's `expires_at` shows them.
- **Fix:** the manual adds the rule to check again at that time. Sessions already do.
- **Test:** none of its own, because the fault was in the instructions. The tests of deny rules and conditions require that `expires_at`.
