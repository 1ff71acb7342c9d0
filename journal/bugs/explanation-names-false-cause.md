# An explanation named false causes

Found by an independent model tester of the console.

- **Symptom.** It blamed a revoked grant whose action set lacked the action, and promised a period that ended before it started.
- **Cause.** The console took any set to have the action. The replica printed the intersection of two periods without testing that it exists.
- **Fix.** The console reads the set's present actions. The replica says that the periods do not overlap.
- **Cost.** One more read for a refusal without a grant.
- **Test.** `TestExplanationBlamesOnlyAGrantWhoseSetHasTheAction`, `TestExplanationOfAGrantThatEndsBeforeItsMembershipStarts`
