# `UseTokenFile` discarded its token while the file was rewritten

Found by an independent model tester of the clients.

- **Symptom.** A revoke got a conclusive 401 during `get-token > FILE`.
- **Cause.** The empty content replaced the token.
- **Fix.** The last token stays until there is another.
- **Test.** `TestTokenFileKeepsItsTokenWhileItIsEmpty`
