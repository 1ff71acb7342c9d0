# After a revoke, a long `--kill-delay` outlasted the expiry

Found by an independent model tester of the clients' fixes.

- **Symptom.** A command that ignored `SIGTERM` ran 6.9 s past it.
- **Cause.** Only an end by expiry reported the remaining time.
- **Fix.** Every denial does.
- **Test.** `TestEveryDenialOfASessionNamesItsRemainingTime`
