# One lookup result exceeded 4 MiB

Found by a model that tested version 0.5.0.

- **Symptom.** With 250 deny rules of 1,024 actions, one result of `ListResources` had 6.6 MB, which a generated gRPC client refuses.
- **Cause.** A result lists the denied actions of every rule, and a page tested its size only between results. `denied_actions` and the candidates of `Explain` had no bound either.
- **Fix.** A result that does not fit starts the next page. One that fits no page gets `LIMIT_EXCEEDED`, because a client would read truncated exclusions as access. So does `denied_actions` beyond 3 MiB.
  `Explain` drops its last candidates and sets `truncated`.
- **Test.** `TestLookupsWithLargeExclusionsArePagedOrRefused`
