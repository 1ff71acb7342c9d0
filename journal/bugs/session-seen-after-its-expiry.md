# Open: a test program saw four sessions end after their expiry

- **Found by:** a model that checked recorded histories of version 0.5.0.
- **Symptom:** in two runs, 4 of 3,194 sessions ended with `EXPIRED` 0.14 to 0.27 s after their access had expired.
- **Likely cause:** a stall of the program that held the sessions. In one case, that tenant's writers sent nothing for 0.48 s, the whole log grew by only seven entries, and five writes
  left within 3 ms of the session's end. The other three ended within 0.4 ms of each other on two clients of that program, and their record has no writes around that time.
- **Attempt:** a three-minute run of the same checker on version 0.6.0, with kills, pauses and a detector of stalls, had no stall and no late end among 1,888 sessions.
- **Partial fix:** after a stall, the program's own goroutines could run before the timer that ends the session, and `Err` then still returned nil. `Err` now reads the clock, and first ends the sessions that are due.
  `Done` and [derived contexts](derived-context-ends-late.md) still wait for the timer.
- **Test:** `TestSessionHasEndedAtItsFirstUseAfterAStall`. `TestKnownIssueDoneAndDerivedContextsEndLateAfterAStall` is expected to fail. The four recorded cases have not been reproduced. A process that does not run cannot end its work.
