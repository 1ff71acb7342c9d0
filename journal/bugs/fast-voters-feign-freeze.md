# Two fast voters made a third report a freeze for good

- **Found by** a model. One that reviewed version 0.5.0 showed that the case of a restart can be fixed too.
- **Symptom.** A `continuous` replica took quorum rounds and failed `doctor` until its configuration changed, although it had never been frozen.
- **Cause.** Both signs of a freeze, a lead of the run times and a baseline that is ahead, come from the other voters' timebases.
- **Fix.** The replica keeps its baseline from before the finding. If three witnesses confirm that baseline a second or more later, no time was lost, and the finding ends. It still acts at once, because evidence from before a real freeze looks fresh for that second.
  That baseline is saved with the finding, so the witnesses can also refute it after a restart. A finding that arises during another save is now saved directly after that, and not a second later.
- **Cost.** `SavedBaseline` has a new field, which earlier versions ignore.
- **Remains.** A reboot before the refutation, or a clock outage of over eight minutes, keeps the finding, because no timebase then bounds the lost time.
- **Tests.** `TestWitnessesRefuteAFreezeThatTwoFastVotersFeign` and `TestWitnessesRefuteAFeignedFreezeAfterARestart`, with mutants.
