# A graceful stop reset a valid gRPC call

An independent model tester of the check path found it.

- **Symptom.** Rarely, the first call of a connection got `PROTOCOL_ERROR` at SIGTERM.
- **Cause.** The responses to a hand-over's replay were hidden by count, and a GOAWAY could come between them.
- **Fix.** They are hidden by type.
- **Test.** `TestShutdownFramesDoNotExposeTheResponsesToAReplay`.
