# Configuration files

A user who tried to keep access in git had only `import`: a changed row left the old action allowed, identical grants accumulated, and a deleted group's
name was lost, which breaks destroy-and-recreate. The options below were compared by reading the code; only the chosen ones were built.

## Where the plan is computed

| Option | Verdict |
|---|---|
| One replicated write that takes the whole file | Atomic, but 100,000 items exceed a log entry, and every comparison would become a frozen apply rule. |
| A Go package over the public API | Chosen. The command line and Terraform import it. An item is the API's own message, so the YAML keys, the difference and Terraform's schema all come from the descriptors, and a new field needs no code in them. |

The package has no validation of values. `apply` runs the file through the real state machine in memory, with stubs for the cluster's other groups, sets and
conditions. That finds every refusal that does not depend on other owners' memberships or on the cluster's limits. For those, a small change is one atomic write.

## Ownership

| Option | Verdict |
|---|---|
| A state file, as Terraform has | It must be stored and locked somewhere, and a lost one orphans access. |
| A marker in `reason` | Finding it reads every grant of the cluster, and sets, conditions and roles have no such text. |
| A table of owned names for everything | A grant has no name, so its entry would need a second write, and a crash between both would orphan it. |
| A label on grants and memberships, and that table for named objects | Chosen. The label has a listing, which expires and is purged with its record. A name is claimed before its object is created, and released after its deletion. |

`RemoveMember` ended all memberships of a pair, so pruning would have ended another file's. It now takes the label too.

## Reusing a group's name

The deletion of a group does not visit its members, so their memberships still point at the name.

| Option | Verdict |
|---|---|
| Generations in the group's key | Touches the check index, the feed, every listing and the audit searches, and costs each check. |
| A suffix, as SCIM uses | Every reference in the file, and in scripts, would name the wrong group. |
| Revoke the memberships in the creation | Unbounded work in one write. |
| The caller removes them, and the creation verifies that | Chosen. Nobody can add a member to a deleted group, so there is no race. The creation also refuses while an entitlement or the SCIM directory names the group. |

Two things would have gone wrong silently: the purge of the deleted group would have removed the new group's memberships an hour later,
and a new elevation would have depended on the revoked root. The history checker and the simulator do not reuse names; unit tests cover this.

A deleted action set still cannot return, because root grants name it. Pruning empties the set instead.

## Time

100,000 items (2,000 groups, 38,000 memberships in groups of skewed sizes, 60,000 grants), on a default dev cluster that shared five cores with the command,
on a machine with a load average above 70. Each figure is the wall time of one command.

| Run | Writes | Time |
|---|---|---|
| First | 100,008 | 9.1 s |
| Unchanged, three runs | 0 | 3.1 s, 2.8 s, 3.6 s |
| Every grant changed | 120,000 | 10.4 s |
| Everything pruned | 100,008 | 5.4 s |
| Applied again, reusing 2,000 names | 138,008 | 13.9 s |

An apply that was interrupted after 10,000 items continued in a second run, during which the replica `a1` was killed. A third run found no difference, and so no duplicate grant.

## The order of a large change

The first order was definitions, deny rules, new access, revocations, so that no valid access was interrupted. An independent test showed that it allowed what neither file allows:
a widened action set reached a grant that was about to be revoked, and a new grant reached a member who was about to be removed. That lasted 24 to 300 ms, or until the next run if a write was refused.

No order of separate writes avoids both errors. Members are now removed first and added last, and changed definitions are one atomic write between the revocations and the new grants.
Without such a change, new grants still precede revocations, because a decision uses a single grant. A seeded test checks every intermediate state.
