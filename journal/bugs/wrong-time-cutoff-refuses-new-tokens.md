# Open: a sign-out cutoff of a wrong time refuses its subject's new tokens

- **Found by:** a model that tested version 0.6.0, before its release.
- **Symptom:** the provider's clock was ahead together with the witnesses, and a subject signed out beyond its limit of 64. After the floor was lowered, all its new tokens were refused until true time reached the wrong time.
- **Cause:** the cutoff refuses every token up to its issue time, which is then in the future.
- **Considered, not built:** lowering the cutoff to the present revives the signed-out tokens once their time recurs, which `TestLoweredFloorKeepsTheCutoffOfASubject` forbids. So does a lower bound like that of `LowerReuseTimes`, if the clocks stepped twice. A safe fix needs a second cutoff for the subject, which applies only to tokens that expire after the first wrong floor. The lowering and `replay-audit` would both have to sort sign-outs into the two.
- **Test:** `TestKnownIssueCutoffOfAWrongTimeRefusesNewTokens` is expected to fail.
