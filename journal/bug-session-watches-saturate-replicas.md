# The sessions' watches kept the replicas saturated after a fault

Found by an independent model tester of load.

- **Symptom.** After a partition of 5 s, 1,800 sessions kept all five replicas at 190% of a core.
- **Cause.** A watch that was silent for 400 ms was reopened at once, and read the missed changes from the store. Those reads made the other watches silent.
- **Fix.** Failures in a row double the wait and add to the tolerated silence, up to 4 s. A client with one query reopens without a cursor and checks once. Sessions poll meanwhile, so a revoke is not noticed later.
- **Cost.** A watch reopens up to 4 s later.
- **Test.** `TestSessionBacksOffFromWatchesThatFallSilent`
