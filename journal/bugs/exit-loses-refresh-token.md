# A slow token response ended the sign-in

Found by an independent model tester of the clients and connectors.

- **Symptom.** After one refresh that took 3 s, every later command failed with `invalid_grant`.
- **Cause.** A regression: the refresh had moved to the background, and the command exited before it had saved the rotated refresh token.
- **Fix.** The process waits for a refresh whose token request was sent.
- **Cost.** A command's exit, but not its work, can wait for a silent token endpoint until the request's timeout.
- **Test.** `TestSlowRefreshIsSavedBeforeTheProcessExits`
