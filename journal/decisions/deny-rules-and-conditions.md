# Deny rules and conditions live in the check index

## Problem

A change freeze needed the removal of an action from a set, which broke delegations for good. A check could not depend on a network, a device or a second factor.
Both features must be as linearizable as a revoke, in the replica, its check process and agents.

## Decision

Both are versioned blocks in the index's arena, and reach agents through the feed. Every path that decides a check thus applies them in one place. A decision's
`ChangedIndex` includes the versions and memberships that it rests on, so the existing wait for a release covers them. An agent of 0.4.0 refuses a feed of format 5.

- Rules are searched only after an allow, with one hash probe for each shape of their patterns. Without rules, that costs two loads.
- A condition lowers the rank of its grant, so another grant or path can still allow. A scan that met an unmet condition is not cached.
- A context stays encoded as protobuf. An expression decodes only the keys that it reads.
- The store keeps the index of the last deleted rule or condition. Otherwise a restarted replica could allow before that deletion is released.

A revocation runs without a clock, so it must never add access. That rule decided three questions:

| Question | Choice | Rejected |
|---|---|---|
| A rule names an action set | The rule gains the set's new actions, and loses none | Following the set, by which `remove_actions` would lift a freeze |
| A rule for the members of a group only | Not built | `remove_member`, which a member may send itself, would lift the rule |
| Requiring two groups | The field `required_groups` | A CEL function, which could be negated |

`now` is an opaque CEL value with three tests. A test that changes within the decision interval gives an error, which CEL's `!`, `&&` and `||` treat as unknown.
Evaluating an expression at both ends of the interval was rejected: it misses a change in between, and gives no end for a session.

The group of everyone is `*`, because directories often have a stored group named "Everyone".

## What tests and reading found

- The SDK's `BatchCheck` extends an allow to the latest end among the candidates of `Explain`. The candidates' ends therefore stop at a scheduled rule, which also protects the SDK of 0.4.0.
- A deleted group's memberships stay valid in the index. The deletion therefore rewrites the rules and conditions that name the group.
- The first `ListSubjects` compared a rule with the grant's pattern instead of the requested path, and listed denied subjects.
- The simulator's history checker found that the result of a put lacked the rule.
- Required groups were first tested only for the checked subject, so a delegation outlived its delegator's membership. The history checker had the same omission.
- The replay of an audit export first lost the actions that a rule had gained through an action set.

## Cost

Without policy, `BenchmarkDecide/typical/batch` with 50,000 grants and 1,000,000 checks takes 2,929 million instructions in the index's packages, against 2,847 before
(Cachegrind, one run each, including the load). It allocates nothing. The first version took 2,989, because it tested for policy once per check instead of once per batch.

| Expression, in `BenchmarkEvaluate` on a busy machine | ns | Allocations |
|---|---|---|
| `context.mfa == true` | 177 | 0 |
| `now.isWithin(...)` | 628 | 5 |
| `cidr(...).containsIP(context.ip)` | 908 | 5 |

`grantd bench --workload polaris --conditions --deny-rules 1000` runs the benchmark under policy. At a tenth of the scale it verified 349,100 checks without a violation.
Its p99 has not been compared with a run without policy, because the machine was too busy for that.
