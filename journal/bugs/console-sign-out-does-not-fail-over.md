# A sign-out at a cut-off node left its token valid

- **Found by:** a model that tested the console of version 0.6.0, before its release.
- **Symptom:** behind the documented nginx, a sign-out that reached a node without a quorum got 401. The browser lost its cookies, and the token kept working.
- **Cause:** the console gave every failed revocation the status 401, and nginx tries the next node only after 503.
- **Fix:** a retryable failure keeps its status 503.
- **Test:** `TestSignOutThatAnotherNodeCanCompleteHasStatus503`.
