# One table of verbs, and a limit on the size of types

## Authorization

About 90 call sites each chose their roles with `HasRole` or `RequireRole`. No file showed what a role permits, and giving `checker` or
`auditor` a scope would have meant finding every site.

`Policy.Authorize(caller, verb, resource)` now decides from the 71 verbs in `access/verbs.go`. `IsAuthorized` is the same decision without the
error, for checks and filters, which must not allocate. A verb is a variable that holds its own roles, as a rule of package `migration` is.
An enum with a separate array would need two edits for each verb, and a forgotten row would still compile.

Fewer, coarser verbs were not possible: a refusal quotes its verb, and the refusal of a write is part of the audit hash.

What a scope for another role still needs:

- Only `ReadGrant`, `ManageResource` and `CopyCheckIndex` receive a real resource. The other call sites pass `access.Cluster`.
- The check pipeline caches `CheckAnySubject` as one boolean for each caller.
- `grants.AuthorizeIssuer` calls `FindScope` itself, because it needs the scope's `max_ttl` and principal.
- Rights that follow from a record, such as those of a holder, an approver or a group's administrator, are not roles.
  `queries/visibility.go` has those for reads.

## Types

`test/architecture` limits the methods that a hand-written type declares outside test files to 55. It does not count promoted methods.

| Type | Before | After | What left it |
|---|---|---|---|
| `tables.Transaction` | 119 | 23 | Thirteen writers, one for each feature |
| `console.page` | 94 | 51 | API reads, forms, and a subject's sections |
| `statetest.Fixture` | 70 | 47 | The construction of writes |
| `storage.Disk` | 65 | 50 | The directory of stores, opening, installing and replaying |
| `index.Index` | 62 | 50 | Filter propagation, and the trees of group grants |
| `queries.Reader` | 60 | 49 | The visibility rules |
| `access.Policy` | 57 | 47 | Revoked tokens |
| `index.reader` | 57 | 51 | The nesting search |

Only the revoked tokens, the directory of stores and the construction of writes took their state with them. The other new types point back to
their owner, so they separate the methods but not the data. `client.Client` is exempt, because its methods mirror the API.
