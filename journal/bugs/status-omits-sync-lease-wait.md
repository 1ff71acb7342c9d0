# Status did not say that a voter waited for its sync leases

**Found by** an independent model tester of the [sync leases](../decisions/sync-leases.md).

**How it showed.** A returning voter refused calls with the phase `serving` and an empty `waiting_for`.

**Cause.** The report of a voter that followed a leader had no case for that wait.

**Fix.** `waiting_for` names it, and any other lack of a quorum. The phase stays `serving`, as during a clock outage.

**Tests.** `TestReturningVoterSaysWhatItWaitsFor` and `TestFollowerWithoutAQuorumSaysWhatItWaitsFor`.
