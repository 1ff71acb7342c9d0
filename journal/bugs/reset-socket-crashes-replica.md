# A reset socket crashed a replica or its check process

An independent model tester of the check path found it.

- **Symptom.** A client without a certificate sent one gRPC health check and closed its socket: the replica ended with a nil dereference. A ClientHello and a TCP reset did the same to the check process.
- **Cause.** A socket that leaves an event loop, or moves to the check process, is reopened with `net.FileConn`. If its peer has reset it, its `RemoteAddr` is nil, and `GetSubject` formatted that address.
- **Fix.** The host is stored once at the accept, and a nil address is accepted there. It has no cost.
- **Test.** `TestResetSocketHasASubject` panicked before the fix. `TestEveryKindOfCallCanBeResetAtEveryStage` closes and resets calls of each transport after each frame.
- **The agent** of the third release also panicked when calls to its loopback ports were closed or reset. With the fix it survived 3,000.
