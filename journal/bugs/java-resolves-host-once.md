# The Java client resolved its host name only once

Found by a model that tested version 0.5.0.

- **Symptom.** A client that was created before its name resolved reported `UNREACHABLE` permanently.
- **Cause.** It stored the resolved address.
- **Fix.** Each new connection resolves the name.
- **Test.** `testNameIsResolvedForEachConnection` in `ClientTest.java`.
