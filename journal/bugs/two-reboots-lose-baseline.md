# Two reboots made all five voters follow a step

Found by an independent model tester of the promises.

- **Symptom.** With `saved_mark_beyond_restore`, a site was off while all witnesses stepped 4.5 s ahead, and started while a third voter was paused. All five allowed grants early, and the floor was 4.4 s ahead.
- **Cause.** A rebooted voter took fewer than three baselines only if no other voter had rebooted. So both trusted the witnesses, and the others took their baselines for proof of a freeze.
- **Fix.** Any voter's baseline gives a [provisional](frozen-baselines-bind-reboots.md) one, until three voters have rebooted.
- **Cost.** Two rebooted voters that hear only frozen ones have wide intervals, or refuse, until they hear another.
- **Test.** `TestTwoRebootsForgetNoStepWhileVotersAreMissing`, with a mutant.
- **Failed attempt.** The first version passed its scenario, but not the tester's script. The late reply of the paused voter had evidence and no usable baseline, so it counted as a third reboot. The script ran with its mark file on another file system, as that setting now requires.
