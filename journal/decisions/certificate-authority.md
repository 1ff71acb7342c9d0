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
| Overlap in `ca.crt`, with commands that verify each step | Chosen for adding an authority. It was wrong for removing one: see [Retirement](#retirement). |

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

## Retirement

Rotate and retire the CA, and restore one node's whole directory. The node rejoined within a second with its old `ca.crt`, and the
old admin certificate granted `*` on `**` through it. The table above had rejected replicated trust because a data loss could bring an
authority back, and missed that the file is restored far more easily than three disks.

| Option | Verdict |
|---|---|
| Replicate the list of trusted authorities | An empty disk and a first boot must still authenticate callers, and an upgrade would have to adopt one node's file as the truth. |
| Refuse to serve while a node's file differs from its peers' | Every rotation passes through that state. |
| Replicate only the retirements | Chosen. The file adds trust and the log removes it, so an old file can only refuse too much. |

The caller carries the hash of each issuer's key, and the function that refuses a revoked serial number also refuses a retired key. Writes
are therefore decided in apply, and checks, reads and watches follow with no code of their own. The key identifies the authority because a renewed
CA certificate has another fingerprint. Callers already carry the hashes in format 1, where apply ignores them.

| Related path | Result |
|---|---|
| A backup or an accepted data loss from before the retirement | `replay-audit` repeats it, as it does every revocation. Not everyone has an export, so the directory keeps `ca-retired.crt`, and `accept-grants` repeats those. |
| An approval that was given with a stolen CA key | The request stores its issuers, and cannot be approved once one is retired. |
| The recovery certificate was recognized by its serial number, which any authority can choose | Format 2 compares the subject too. |
| Status and metrics at a restored node that has not caught up | They use its old state, as they do for a revoked certificate. |
| Peer keys that were retired after the node's copy was made | Not changed. The node accepts them until it has caught up, because it knows no others. |

## What an authority may name

Every certificate in `ca_file` could name `user:admin`, and SPIRE's default Organization put every workload in the group `SPIRE`.

| Where the scope is written | Verdict |
|---|---|
| X.509 name constraints | They do not cover the Common Name, and the operator does not sign a partner's root. |
| `config.json` | It needs a restart, and the previous release refuses unknown fields, so it could not be prepared before an upgrade. |
| Replicated state | It cannot be restored with a machine, but the scope is needed before there is state, and adding an authority would take two steps that can disagree. |
| Lines before the certificate in `ca_file` | Chosen. They are reloaded and copied with the certificate, and RFC 7468 has parsers skip them. |

A restored file has its old scope, which the voters now [override](../bugs/restored-file-widens-scope.md).

| Which authority is unrestricted by default | Verdict |
|---|---|
| The first in the file | `cat partner.crt ca.crt` would give the partner everything. |
| One whose name starts with `grantd` | So does that of the staging cluster's CA, and a partner chooses its own name. |
| The issuer of the node's server certificate | Chosen: it can already impersonate the replica. It changes during a rotation, so `authority rotate` writes lines for both. |
