# Open: three voters that freeze together end the cover of a step back

- **Found by:** a model, as the remainder of the fix that is linked below.
- **Symptom:** their intervals lag true time by the size of the step, so they can allow an expired grant.
- **Cause:** while they hear no other voter, they [observe the same as after a correction](freezes-end-covered-step-back.md).
- **Test:** `TestKnownIssueJointFreezeOfThreeVotersEndsTheCoverOfAStepBack` is expected to fail.
