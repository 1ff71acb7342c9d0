# Over HTTP/1.0, a response that was cut off looked complete

Found by an independent model tester of the clients.

- **Symptom.** `curl -f` exited with 0 after 28 of 100 rows.
- **Cause.** The connection closed normally, which ends such a body.
- **Fix.** It is reset.
- **Test.** `TestRevokeEndsAnHTTP1Connection`
