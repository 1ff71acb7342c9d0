# An open session delayed each restart of an agent

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** the agent used its whole drain timeout, so new calls waited for over a second.
- **Cause:** only watches ended before the drain.
- **Fix:** session streams end then too, with `SHUTTING_DOWN`.
- **Test:** `TestAgentEndsItsSessionStreamsBeforeTheDrain`.
