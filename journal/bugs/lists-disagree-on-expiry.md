# Lists disagreed on an expired grant

- **Found by:** the journal had admitted it, and an independent model tester of the model reproduced it.
- **Symptom:** one replica omitted an expired grant, and another then listed it.
- **Cause:** a list judged expiry by a floor that was not released.
- **Fix:** a list that omits an expired grant waits for the release of its floor. It examines the grants of the last minute to notice one.
- **Cost:** such a page waits for up to one release. Every list of grants waits while the released floor is over a minute behind, as after a jump.
- **Rejected:** waiting in every list.
- **Tests:** `TestListThatOmitsAnExpiredGrantWaitsForItsFloor`, `TestListWaitsForAFloorThatHasJumped`.
