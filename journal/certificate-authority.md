# Rotating the certificate authority

## Problem

Replicas already reloaded `ca.crt`, which may hold several authorities. But no command created a second one, the issuing key had to
match the file's first certificate, and a new node got only that certificate. Nothing told an operator when a step was safe, and a
step taken early refuses callers.

The options were compared by reasoning. `TestAuthorityRotationFailsNoCheck` rotates under checks at every node, without failover, on
lasting and on new connections.

## How trust moves

| Option | Verdict |
|---|---|
| The old authority cross-signs the new one, so clients need no new `ca.crt` at first | Not possible: existing authorities have a path length of 0. |
| The authorities are replicated state | One write instead of a copy to each node. But an empty disk must authenticate callers, a data loss would bring a retired authority back, and clients need the file anyway. |
| Overlap in `ca.crt`, with commands that verify each step | Chosen. The protocol and the disk format do not change. |

The issuer is the certificate that matches `ca.key`, wherever it is in the file. Activation therefore renames a key and leaves `ca.crt`
alone, so the file is distributed twice and not three times. The two authorities have different names, because some verifiers select an
issuer by name alone.

## Knowing that the old authority is unused

| Option | Verdict |
|---|---|
| Record the certificates that were issued | The directory does not know which were deployed or discarded. |
| Count open connections | Misses a caller that connects for one call. |
| Store the time of every call | A clock read and a write to a shared cache line on the check path. |
| Record the first call of each authority in each second | Chosen. Other calls read one flag. |

A sample names one caller at a time, which is enough to find the remaining ones in turn. Only admins see the name.

Whether a client trusts the new authority is not observable, so the procedure delivers `ca.crt` with the new certificate. The use of that
certificate then implies it, except for callers with tokens.

A stored sign-in is named after the whole CA file, so users sign in again after a change. Finding it by any one certificate of the file
would avoid that, but would send a token to every cluster whose authority is in the file.
