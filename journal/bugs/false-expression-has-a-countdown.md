# My access counted down a grant whose expression is always false

- **Found by:** a model that tested the console of version 0.6.0, before its release.
- **Symptom:** the page showed the remaining time and no refusal, although every check denied.
- **Cause:** the page has no context, so it evaluated no expression.
- **Fix:** it evaluates the expression without the variable `context`, for the rest of the grant's validity. CEL returns false then only if no context could change that. A contradiction between two tests of the context, such as `context.a > 2 && context.a < 1`, is not recognized. In general that is a satisfiability problem.
- **Test:** `TestMyAccessShowsARefusalForAnExpressionThatNoContextMeets`. `TestKnownIssueMyAccessShowsNoRefusalForContradictoryTestsOfTheContext` is expected to fail.
