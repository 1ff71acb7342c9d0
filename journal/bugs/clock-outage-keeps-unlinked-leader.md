# In a clock outage, a leader with a broken link never handed over

- **Found by** a model that tested version 0.6.0 on real processes.
- **Symptom.** All witnesses were silent, and the leader lost its link with one site. Revokes at that site failed for as long as both lasted, although its voter had links with three others.
- **Cause.** A successor needed a clock, unless the leader was stopping or lagging.
- **Fix.** A leader without a clock also hands over to a voter without one that is better connected.
- **Cost.** None.
- **Tests.** `TestLeaderWithABrokenLinkHandsOverDuringAClockOutage` and a mutant.
