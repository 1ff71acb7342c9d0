# With an expired sign-in and a silent provider, every command hung for minutes

- **Found by:** a model that tested the clients of version 0.5.0.
- **Symptom:** `grantd check --timeout 2s` printed nothing for over 30 s.
- **Cause:** the token source ignored its context. Each replica's goroutines waited in turn for a refresh of 10 s, and `Client.Close` waited for all of them.
- **Fix:** both waits end with the context. The refresh continues in the background, so a rotated refresh token is still saved.
- **Test:** `TestWaitForASilentProviderEndsWithTheContext`.
