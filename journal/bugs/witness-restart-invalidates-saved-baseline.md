# A restart directly after that of the witness lost the baseline

Found by a model that read the code.

- **Symptom.** All witnesses had stepped, and were restarted. Each replica marked the new page, so its own restart counted as no reboot. If all five ended before their next save, they followed the step.
- **Cause.** The saved baseline names the boot of the previous witness, and its counter. A new one took a tick and a sync, or up to a second after the replica's start.
- **Fix.** Before its mark, the replica writes the previous boot ID and the difference between the two counters to the new page. The next process converts the saved baseline with them.
- **Cost.** 16 bytes at the end of the page. Earlier releases leave them zero and never read them.
- **Remains.** A replica that ends before it attaches the new page has rebooted, as the manual says. The page links only one boot, so two restarts of a witness without a save between them still lose the baseline.
- **Test.** `TestRestartsDirectlyAfterThoseOfTheWitnessesForgetNoStep` with a mutant, and `TestPageContinuesTheCounterOfThePreviousWitness`.
