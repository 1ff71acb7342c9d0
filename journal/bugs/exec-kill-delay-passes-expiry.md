# A long `--kill-delay` outlasted the expiry

Found by an independent model tester of the clients.

- **Symptom.** If the command exited first, a worker that ignored `SIGTERM` ran 10.7 s past its grant's end.
- **Cause.** The delay was limited only if the session had ended before it began.
- **Fix.** The end of the session limits a running delay too.
- **Test.** `TestEndOfTheContextShortensARunningKillDelay`
