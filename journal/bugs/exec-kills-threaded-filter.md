# `exec` killed an inherited filter that had threads

Found by an independent model tester of the clients' fixes.

- **Symptom.** It happened after the supervisor was killed.
- **Cause.** The search of the newest IDs took a thread for a new child.
- **Fix.** It skips threads.
- **Test.** `TestInheritedProcessesOutliveTheCommand`
