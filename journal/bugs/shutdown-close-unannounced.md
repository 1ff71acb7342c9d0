# A graceful stop closed JSON connections without notice

An independent model tester of the check path found it.

- **Symptom.** A keep-alive client's next POST got EOF.
- **Cause.** The event loop did not add `Connection: close` to its last response.
- **Fix.** It does. An idle connection is still closed without a response, as `net/http` does.
- **Test.** `TestLastJSONResponseOfAShutdownAnnouncesTheClose`.
