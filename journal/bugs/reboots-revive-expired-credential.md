# A reboot of all machines in a clock outage revived expired credentials

Found by the model that fixed [the same for restarts](restart-revives-expired-credential.md).

- **Symptom.** After the reboots, credentials were judged by the time at which the outage had begun.
- **Cause.** A reboot discarded the saved baseline as a whole, although its lower bound is still in the past.
- **Fix.** Until it has a baseline again, a replica continues the saved lower bound, and saves it each second.
- **Cost.** One sync a second in that state, as with a baseline. A lower bound that was wrongly ahead refuses credentials until the replica has a baseline again.
- **Remains.** No timebase measures the time from the last save to the next start, so until the outage ends, credentials last longer by that much. This is a trade-off:
  the host's wall clock could measure it, but a wrong one would refuse the credentials that revokes need.
- **Test.** `TestTimePassesAcrossRebootsOfAllMachinesInAClockOutage` and `TestTimePassesAcrossRebootsOfPartitionedMachinesInAClockOutage`, each with a mutant. `TestKnownIssueDowntimeOfAllMachinesInAClockOutageProlongsCredentials` and `TestKnownIssueRestartInAClockOutageRevivesAnExpiredCredential` show the rest.
