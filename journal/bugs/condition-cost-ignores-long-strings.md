# An accepted condition took seconds on a long string

- **Found by:** a model that compared the assumptions of version 0.5.0 with its libraries.
- **Symptom:** with four regular expressions in one `all`, valid checks timed out on a text of 3,300 bytes. A single one ran on the event loop for up to 38 ms.
- **Cause:** the estimate gave strings 128 bytes, and charged a regular expression by the length of its text. The step meter used that estimate.
- **Fix:** the limit and the step meter use [`estimateWork`](condition-evaluation-is-unbounded.md), which counts the context's bytes and the compiled instructions.
  The elements of a list count once for the whole macro, so a short pattern for each of 128 labels is still accepted.
- **Cost:** `condition put` refuses a regular expression of over about 19 instructions that tests the same text within a macro. More checks with large contexts leave the event loop.
- **Test:** `TestCostFollowsTheBytesOfTheContext`, `TestWorkBeyondCELsEstimateIsRefused`, `TestUsualExpressionsAreWithinTheLimits`.
