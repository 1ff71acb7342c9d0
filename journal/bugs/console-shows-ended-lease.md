# The cluster page showed an ended lease as held

Found by a model that tested the console of version 0.5.0.

- **Symptom.** A green "held" stood beside "Lease left 0 ms".
- **Cause.** The column showed whether this node still honors the lease, which outlasts it.
- **Fix.** It uses each node's own remaining lease.
- **Test.** `TestLeaseIsHeldOnlyWhileItLasts`
