# Without a quorum, the status calls of many clients made `confirm-disks` time out

- **Found by:** a model that tested the changes since version 0.5.0. No release has the bug.
- **Symptom:** after four nodes had rebooted, and with 500 idle SDK clients that each had a certificate, `grantd status` failed after 10 s and `confirm-disks` after 30 s.
- **Cause:** a node that is not current [asks the voters about each caller](restored-node-serves-status.md), one credential at a time. Without a ready voter each request waited for the farthest peer, and the queue had no timeout.
- **Fix:** the result that no voter is ready applies to all callers for 1 s. A caller waits at most 1 s for the requests of others.
- **Cost:** a caller that is not asked about for either reason gets the status without details, as in version 0.5.0, even if its credential is revoked.
- **Test:** `TestCallersShareTheResultThatNoVoterIsReady`, `TestAuthenticationByPeersHasABoundedDelay`.
