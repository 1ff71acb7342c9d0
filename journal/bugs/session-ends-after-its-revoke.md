# A session ends after the acknowledgement of its revoke (open)

Found by a model that read the manual, which states that limit.

- **Symptom.** Work continues for up to 1 s after the acknowledgement, and for the grace period of 5 s if its machine is cut off.
- **Cause.** A session learns of a revoke from a watch or a check, and no write waits for that.
- **Why it is open.** It is a trade-off, and no fix was tried. A client that is cut off has the same inputs with and without a revoke. So either every revoke waits until the lease of a silent session has ended,
  or each short silence ends valid sessions. `SessionGracePeriod` moves that limit.
- **Test.** `TestKnownIssueSessionThatIsCutOffCanMissARevoke`.
