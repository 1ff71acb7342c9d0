# One tenant's grants to everyone slowed every user's My access

Found by a model that tested the console before the release of version 0.6.0.

- **Symptom.** With 10,500 such grants, the page took 200 ms instead of 3 ms. With a round trip of 400 ms, explaining 25 denied grants took 8 s of its 15 s.
- **Cause.** Each reload read up to 10,000 grants and 10,000 accesses to show 50 rows, and made up to 20 serial `Explain` calls.
- **Fix.** It reads 51 grants to everyone and 100 accesses. For a row that those omit, it looks up the row's pattern, and reads all accesses only from the third such row on. No explanation starts after 3 s of them.
- **Test.** `TestMyAccessReadsFewOfTheGrantsToEveryone`, `TestMyAccessMarksRefusedGrantsAmongManyAccesses`. The limit of 3 s has no test.
