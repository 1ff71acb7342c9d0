# Another spelling of a path evaded a deny rule behind every proxy

- **Found by:** a model that tested the enforcement points of version 0.5.0.
- **Symptom:** with a rule on `wiki/payroll/**`, Tomcat served `/payroll;x/salaries`, and Express served `/Payroll/a`.
- **Cause:** the mapping assumed that grants only allow, so that a second spelling could only be refused. Deny rules ended that.
- **Fix:** the proxy adapters and the Go middleware put a `model.Reach` into the check's context. The index then compares each rule with the path without regard to letter case, parameters, and trailing dots and spaces.
  `Explain`, sessions, watches and local answers use the same comparison.
- **Options that lost:** a second check of the lowercase path misses a rule with a capital letter. Refusing every such path refuses valid requests.
  A new field of `CheckRequest` would make replicas of version 0.5.0 refuse every request of an upgraded agent, because they decode strictly.
- **Cost:** the index has a second table of the rules. Lookups refuse the key. A replica of version 0.5.0 ignores the key. An agent whose scope is narrower than the proxy's prefix forwards these checks.
  The key takes about 25 of the context's 4,096 bytes, plus the prefix.
- **Test:** `TestRuleDeniesEveryRequestThatReachesIt`, `TestReachStaysWithinTheScopes`, `TestRuleOnAnotherSpellingEndsTheSessionOfAURL`, and `TestNoSpellingOfARequestEvadesADenyRule` with nginx, Caddy and Traefik.
