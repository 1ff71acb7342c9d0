# Commands gave up within seconds while the first name server was silent

- **Found by:** a model that tested version 0.4.0.
- **Symptom:** with `--timeout 60s`, `check` exited with 2 after 5 to 8 s, and `doctor` with 1 after 5 s.
- **Cause:** each lookup took the resolver's 5 s, which is also the limit of a connection attempt. A new process had no earlier result, and counted every replica as unreachable.
- **Fix:** a command first waits, for at most `--timeout`, until one endpoint is resolved. It does the same before it asks a single node for its status.
- **Cost:** the timeout of the first call starts after that wait.
- **Test:** `TestWaitForAnyAddressOutlastsASlowLookup`.
