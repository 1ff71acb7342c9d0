# The unary interceptor delivered a response after the revoke

Found by an independent model tester of the clients.

- **Symptom.** A handler that ignored its context returned data 4 s after the acknowledgement.
- **Cause.** The refusal replaced only an error.
- **Fix.** It replaces the response too.
- **Test.** `TestUnaryResponseAfterARevokeIsWithheld`
