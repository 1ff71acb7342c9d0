# An offboarding missed a spelling beyond the recorded ones

- **Found by:** a model that tested version 0.5.0.
- **Symptom:** the fifth letter case with a delegation, or the ninth with a grant, kept its access.
- **Cause:** `recordSpelling` skipped a spelling when its list was full.
- **Fix:** from format 6 every spelling is recorded, and the write is refused beyond a limit. Each issuer has its own 8, so that one tenant cannot use up another's. The check index finds the spellings that earlier formats skipped.
- **Cost:** in an upgraded cluster, the first offboarding after each start of a replica scans the names in the check index.
- **Test:** `TestSpellingBeyondTheLimitOfItsIssuerIsRefused` and `TestOffboardingFindsASpellingThatFormat5DidNotRecord` in `internal/state/writes/provisioning`.
