# The race tests crashed now and then

Found by an independent model tester of CI.

- **Symptom.** The race build of `internal/replica/publisher` ended with `SIGSEGV` or `ThreadSanitizer: CHECK failed` in 4 of 60 runs.
- **Cause.** In a `synctest` bubble, `timer.unlockAndRun` of Go 1.26 uses one race context for all timers. A `select` runs its own due timer, so two threads can use that context at once.
- **Fix.** Every bubble runs through `testutil.RunInBubble`, on one processor. The assertions are unchanged, and the detector needs no parallelism to find a race.
- **Test.** On 32 busy cores, that package's race binary failed 74 of 200 runs without the fix, and none of 200 with it.
