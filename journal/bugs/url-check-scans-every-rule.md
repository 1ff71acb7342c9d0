# One unrelated deny rule ended every request in the Go middleware

- **Found by:** a model that tested the fix for [other spellings of a path](url-spelling-evades-deny-rule.md). No release had it.
- **Symptom:** with 2,000 rules and 5,000 open requests, one more rule ended them all, and a revoked one ran for 4.7 s. A long non-ASCII URL took 200 ms to check, and ended versions of rules slowed every proxy check.
- **Cause:** a check of a URL compared every stored version of every rule, and any rule's change evaluated every session of a URL again.
- **Fix:** the index also hashes each rule by its normalized pattern, so the check probes once for each shape. Sessions are keyed by their normalized prefixes.
- **Test:** `TestCheckOfAURLReadsOnlyTheRulesOfItsSpellings`, `TestUnrelatedRuleEvaluatesNoSessionOfAURL`.
