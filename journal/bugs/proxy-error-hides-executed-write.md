# Behind a proxy, an executed write was reported as failed

Found by an independent model tester of the clients.

- **Symptom.** A replica crashed behind Traefik, which answered 500. `grantd grant` failed with `UNKNOWN` and no operation ID, and the grant allowed.
- **Cause.** That code counted as a conclusive refusal.
- **Fix.** It counts as `UNREACHABLE`, so the write fails over with its ID.
- **Test.** `TestErrorOfAProxyIsRetriedWithTheSameID`
