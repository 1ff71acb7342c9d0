# An agent lost a cluster whose nodes all moved within a minute

Found by an independent model tester of upgrades and node changes.

- **Symptom.** It stayed `UNREACHABLE` after five moves in 20 s.
- **Cause.** Discovery ran once a minute.
- **Fix.** It also runs 2 to 6 s after a replica becomes unreachable, and then at doubling intervals.
- **Cost.** About five status calls by each client after a replica's failure.
- **Remains.** A client cannot follow if every node that it knows moves before that.
- **Test.** `TestLostConnectionStartsADiscovery`
