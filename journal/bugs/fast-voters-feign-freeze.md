# Two fast voters made a third report a freeze for good

- **Symptom.** A `continuous` replica took quorum rounds and failed `doctor` until its configuration changed, although it had never been frozen.
- **Cause.** Both signs of a freeze, a lead of the run times and a baseline that is ahead, come from the other voters' timebases.
- **Fix.** The replica keeps its baseline from before the finding. If three witnesses confirm that baseline a second or more later, no time was lost, and the finding ends. It still acts at once, because evidence from before a real freeze looks fresh for that second.
- **Remains.** A restart within that second, or during a clock outage, keeps the finding.
- **Test.** `TestWitnessesRefuteAFreezeThatTwoFastVotersFeign`, with a mutant.
