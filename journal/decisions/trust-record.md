# One versioned record of nodes, keys and authorities

## Problem

In 0.4.0 a node merged four lists of nodes: its disk's, its file's, a peer's and a peer's file's. They were ordered by term and index, or by the time
floor, and where no order was known their keys were united. Each fix had left a case open, and each case had an expected-failure test or a line in the known issues:

- A returning voter accepted a replaced key even after `node sync`, because the file could not tell a rotation from a replacement.
- `node sync` was ignored in a clock outage, because the floor stood still.
- A delayed removal or addition undid a later one.
- A replacement without a quorum reported success and could then be dropped.
- A restored node trusted an authority that had been removed from every `ca_file`.
- The SDK trusted a replaced machine's server key.

The options below were compared by reasoning, not by measurement.

## Who signs

The plan was a record that the certificate authority (CA) signs as a whole.

| Option | Verdict |
|---|---|
| The CA signs every generation | Its key is offline. Nobody could sign the first record of a rolling upgrade, a promotion, an automatic reduction, a `node remove` without the key, or a certificate that another program renews. Two copies of the deployment directory could also sign two records with one generation, so the log would have to order them anyway. |
| A quorum of voters signs with their peer keys | Peers already authenticate each other with those keys, and replicas are assumed not to lie, so it adds nothing between nodes. Clients do not know those keys. |
| A quorum signs with its server keys | Clients could verify that. But a certificate names no node, so one compromised machine that collects three renewed certificates could retire all the others. |
| The log creates every generation, and the CA signs only what must be believed without the log | Chosen. That is a replacement without a quorum, and the retirement of a server key. |

So nobody signs the first record. The node list of format 4 is generation 0, with the same bytes on the disk, and the first change in format 5 makes it
generation 1. That change is normally a node's report of its own server key and authorities.

A node takes no record from a peer whose key it does not know, even with a CA's signature. A restored node may still trust a stolen CA, whose holder could
then give it any peers. Instead, a running node reads its `config.json` again, so `node sync` rescues it without a restart.

## Order

A generation alone is not enough: after a data loss, a file can have generation 8 of the lost history while the cluster is at 6. The record therefore has an epoch,
which a data loss raises to its Raft term. As a second defence, for a false `confirm-disks`, a node that has caught up discards a copy that is still newer than its state.

## The condition of a change

Requiring the exact generation would fail a command whenever any node reports a renewed certificate. A write is therefore refused only if *its node* has changed
since the generation that it names, as with etcd's `mod_revision`. The record keeps no removed names, so an addition is refused after any later removal.

A request without a generation, from a program written for 0.4.0 or from a retry that has not saved it, is judged by the time in its operation ID. Refusing
those requests would have broken such programs, and accepting them would have kept the bug. The cost: two changes of one node in one batch, or from a caller with a slow clock, need a new operation ID for the second.

## Replacements without a quorum

A pending replacement names a generation, and applies to any machine that had the name by then, whatever keys it has rotated to. That replaces `replaced-keys.json`.
It also still names keys, for format 4, for a repeated command, and for an attempt that is in the log but not applied.

The expected-failure test wanted a replacement to win against a committed one that neither the operator nor the running nodes knew of. No node can tell which
of the two was requested first, and letting the pending one win would undo an acknowledged change. It is rejected, and the command never reports it as done.

## Authorities

Operators and SPIRE add authorities by editing `ca_file`, and that must keep working.

| Option | Verdict |
|---|---|
| Only a command adds or removes an authority | Breaks every deployment that edits the file. |
| Refuse what most voters lack | Refuses an authority that only one site has, and delays every rotation. |
| A removal from most files retires the authority | One bad deployment of the file would lock everybody out permanently. |
| Refuse what most voters had and have removed, until most have it again | Chosen. |

The opposing votes are discarded when the state changes. Otherwise two voters that were down during a removal and one restored voter would be a majority.

## Server keys

Commands record the keys that they issue, and each node reports the one that it has. A retirement works like a revocation list: it counts only for certificates of
the authority that signed it. So a stolen old CA cannot retire the new one's servers, and the SDK needs no access to the roots of a caller's own TLS configuration.
The SDK keeps one list for each server key that sent one, so the replaced machine cannot erase another's, even behind a load balancer. It asks two replicas a minute, because one can be that machine, unless two sites [confirm its list by a digest](fleet.md).

Not built: sending the list in the TLS handshake or in the stream's heartbeats. Either would shorten the 90 s, but both need the record in the check process.

Limits:

- A new client can use a replaced machine until its first fetch, and for as long as it reaches no other node. `Config.Retirements` closes that for a caller that stores the list.
- The record keeps the last 256 removed authorities and all that have not expired, and 16 server keys for each machine. Format 5 also [forgot old retirements](../bugs/trust-record-forgets-retirements.md).

## Cost

With five nodes and two retirements the record has 1,473 bytes. On loopback, `node add` took 0.16 s and `node remove` 0.11 s, in one run each.
Each SDK client makes up to two more `GetStatus` calls a minute, each on a new connection unless one is open. That cost was not measured.

## The status of a node that is not current

Such a node cannot know whether a credential was revoked, and recovery needs its status. It now omits what describes data, callers and settings, and keeps phases, indexes,
clocks, resources and nodes, which `doctor` and the console need in an outage. `node replace` needs the settings too, and gets them with a new certificate for `grantd:stage-node`.
