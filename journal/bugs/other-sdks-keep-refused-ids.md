# After a data loss, the Python, TypeScript and Java SDKs failed removals whose IDs they should correct

Found by a model that tested version 0.5.0.

- **Symptom.** A `revoke_subject` in a batch with a `revoke` got `RETRY_WINDOW_CLOSED`. The first write after a restart of the agent had an unknown outcome. Both subjects kept their access.
- **Cause.** Their IDs did not end with `4e57`, so the cluster ran the revoke and refused the rest. A write on a pooled connection that the agent had closed counted as sent.
- **Fix.** Minted IDs have that suffix. Python and Java test a pooled connection before they use it. Node.js does that itself.
- **Cost.** One more system call for each call in Python and Java, and two in Python for the change of the blocking mode.
- **Test.** `TestPackages` ("a minted ID is replaceable"), and the tests of a closed connection in `test_client.py` and `ClientTest.java`.
