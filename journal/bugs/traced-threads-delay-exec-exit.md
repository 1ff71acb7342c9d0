# `exec` took seconds to exit if its traced command had many threads

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** with 1,500 threads, `exec` exited 2.7 to 16 s after it had killed the command.
- **Cause:** a tracer reaps each thread, and `reapProcesses` searched the newest 256 process IDs after each.
- **Fix:** a traced tree needs no search, because each new process stops first. The supervisor kills it at that stop.
- **Test:** `TestForkingDescendantEndsWithTheContext` covers the new rule. No test asserts the duration.
