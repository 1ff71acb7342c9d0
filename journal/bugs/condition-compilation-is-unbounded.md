# A caller without a role stopped a replica with one expression

- **Found by:** a model that stressed version 0.5.0.
- **Symptom:** `PutCondition` with an expression of 1.3 KB never ended, and kept a core. Ten such calls stopped a cluster.
- **Cause:** the replica compiled before it authorized. CEL's type checker infers the type of `{}` from its use, so each of 40 macros doubled a type.
- **Siblings, found by the model that fixed it:** the checker's work grows with about the fourth power of a type's depth, so 240 nested lists took 1.4 s, and a chain of macros over 100 s.
  Go's `regexp` folds the case of each character of a range, so `(?i)` with 160 wide ranges took seconds. A ticket pattern had that fault too, within apply.
- **Fix:** the expression of a caller who may not put conditions is not compiled. Apply refuses that write, so the refusal is recorded as before.
  `flattenTypes` wraps each node through which a type could grow in `dyn()`, and the expressions above compile in 10 to 30 ms. `ValidateCaseFolding` refuses wide case-insensitive ranges.
  A limit on the number of macros would have made stored expressions fail.
- **Cost:** a type error in the use of a computed element of a list, as in `["a" + "b"].all(x, x > 1)`, shows only in a check. A ticket pattern that version 0.5.0 stored is not examined again.
- **Test:** `TestOnlyAnAuthorizedCallersExpressionIsCompiled`, `TestCompilationIsBoundedForGrowingTypes`, `TestWorkBeyondCELsEstimateIsRefused`, `TestTicketPatternWithWideFoldedRangesIsRefused`.
