# `logout` skipped a valid token if the provider's clock was ahead

- **Found by:** a model that tested the command against a mock provider.
- **Symptom:** with that clock 10 minutes ahead, `logout` printed "Signed out.", and the token still worked.
- **Cause:** the command took a token for expired once its nominal lifetime had passed. The cluster decides by the claim `exp`.
- **Fix:** a token counts as valid until both times have passed. By reading, a step ahead of the host's own clock can still hide it.
- **Cost:** none.
- **Test:** `TestSignOutRevokesATokenUntilItsClaimedExpiry` failed before the fix.
