# Three reboots admitted a step if the other two voters were late

Found by a model that read the code after an unexplained failure of `TestNoRestartAdmitsALargeStepOfAllWitnesses` on an overloaded machine.

- **Symptom.** All witnesses had stepped 20 s ahead, and the cluster refused them. Three voters rebooted, did not hear the other two in time, and decided checks 20 s ahead of true time.
  That test ends with these reboots. The output of its failure is lost, so this cause is not proved. Four copies on one core did not get past their set-up.
- **Cause.** A rebooted replica waited 200 ms for other baselines, and then trusted the witnesses, although its disk said that it had seen a step.
- **Fix.** Such a replica offers no evidence and decides no check until it inherits a baseline, all other voters say that they have none, or an admin accepts the time.
- **Cost.** If the other voters stay away, `accept-time` is needed even after the step is undone.
- **Remains.** A step is followed once all five have lost their baselines.
- **Test.** `TestThreeRebootsForgetNoStepWhileTheOtherVotersAreLate` with a mutant, and `TestAcceptedTimeEndsTheWaitForALostBaseline`.
- **The timed wait** still has a purpose: without it, such a replica inherits only the first baseline that arrives, which can be a frozen voter's (`TestRebootedVotersAdoptNoFrozenBaselineThatArrivesFirst`, with a mutant).
