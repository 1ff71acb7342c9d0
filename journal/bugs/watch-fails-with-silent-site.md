# A watch could not start while a site was silent

Found by an independent model tester of the clients.

- **Symptom.** `grantd watch` failed with `UNREACHABLE` after 10 s.
- **Cause.** It did not hedge, so two silent replicas used up the call's timeout.
- **Fix.** It hedges like any call, and cancels the attempts that lose.
- **Cost.** A second attempt for a slow watch.
- **Test.** `TestWatchStartsBesideASilentSite`
