# A restart during a clock outage revived expired credentials

Found by an independent model tester of the server.

- **Symptom.** With three dead witnesses, a token that had expired was accepted again once the replica had restarted.
- **Cause.** The time since the last floor was counted from the start of the process.
- **Fix.** The server also judges expiry by the lower bound of the clock's baseline, which is saved, or taken from the first voters that reply.
- **Cost.** One reading of the clocks for each published view.
- **Reboots.** A [later fix](reboots-revive-expired-credential.md) covers a reboot of all five machines.
- **Test.** `TestRestartInAClockOutageRevivesNoExpiredCredential` and `TestTimePassesAcrossARestartInAClockOutage`.
