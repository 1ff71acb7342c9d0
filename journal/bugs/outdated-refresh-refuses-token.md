# A refresh in progress made a new key's token UNAUTHENTICATED

An independent model tester of the clients found it.

- **Symptom.** A valid token was refused conclusively, and worked a moment later.
- **Cause.** It waited for the next refresh to end, although that had begun before the key was published.
- **Fix.** It waits for one that began after its arrival.
- **Cost.** Such a token waits for a second refresh.
- **Test.** `TestRefreshThatBeganBeforeATokenDoesNotRefuseIt`.
