# Replicas kept fetching the signing keys on a silent connection

An independent model tester of the clients found it.

- **Symptom.** After the provider's open connections fell silent, replicas accepted its withdrawn key and refused the new one for over 330 s.
- **Cause.** A timeout reset only the HTTP/2 stream, and the retries kept the connection from idling out.
- **Fix.** A ping after 10 s of silence closes it 10 s later. That ping is the only cost.
- **Test.** `TestRefreshesLeaveASilentHTTP2Connection`.
