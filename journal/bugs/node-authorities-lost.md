# A rotation or a new machine lost the nodes' other authorities and scopes

Independent model testers of upgrades and of operations found one path each.

- **Symptom.** With a partner's authority in the nodes' `ca_file`, the documented rotation refused the partner everywhere. A machine from `node replace` refused it too, and accepted subjects that the scope lines forbid. `doctor` found nothing.
- **Cause.** Both used the directory's `ca.crt`, which is the clients' file and must not have other parties' authorities.
- **Fix.** The status has each authority's certificate. The commands combine `ca.crt` with the file of most nodes, as `nodes-ca.crt` if the two differ. Nodes of an earlier release report no certificate, and the commands then print a note. `doctor` reports `authorities_differ`, which also shows a restored node's wider scope.
- **Test.** `TestNewNodeAndRotationKeepTheAuthoritiesOfRunningNodes`.

The tester's script once failed because it rotated before most replicas had reloaded its edit of `ca_file`. Their check processes, which it had asked, reload separately. A copy that waits for the replicas' status passed 20 runs.
