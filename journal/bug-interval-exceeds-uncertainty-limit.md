# A decision interval exceeds `max_clock_uncertainty`

- **Found by** the simulator, in a model's run of 35,075 seeds at eaa5ae4.
- **Symptom.** `TestSeeds` fails there with seed 2000101728, and with seed 2000102811 and `-groups`. The intervals are 580 ms and 2.08 s wide.
- **Cause, fix and test.** The cause is unknown, and no scenario shows it. The bug is open.
