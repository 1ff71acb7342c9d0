# Input that was dropped or widened, and removals that said nothing

## Problem

Four commands exited with 0 and did something else than their author meant. `revoke-subject --subject A --subject B` left A allowed.
`request E why --action ''` got the whole entitlement. `role remove user:Dana admin` printed the same as a real removal.
A grant on `s3:Get*` was stored and matched nothing.

## Flags

| Option | Verdict |
|---|---|
| Make `--subject` a list | Fixes one flag of over a hundred, and makes one command several writes with one operation ID. |
| A strict type for each flag | The next flag that someone adds with `StringVar` has the bug again. |
| Wrap every flag's value when the command tree is built | Chosen. A test walks the same tree, so a new flag is covered without anyone knowing of the rule. |

Reading pflag's source gave three more cases. A list is parsed as CSV and only its first record is kept, so `$'read\nwrite'` was `read`.
Integers are parsed with base 0, so `010` was 8. And `--reason $UNSET --dry-run` takes the second flag as the first one's value. Refusing every value that
starts with `-` would break `--subject -h`, which the manual recommends, so only the name of one of the command's own flags is refused.
`encoding/json` had the first bug too: of two `host_clock` fields in a configuration, the last won.

## Empty values in the API

proto3 cannot tell `actions: []` from no `actions`. A required `whole_entitlement` field would close that for gRPC too, but breaks every
documented request that omits them. `optional` does not exist for lists. So the check is where the difference still exists: in the JSON decoder, the flags, and
the SDK's slice. A generated gRPC client remains exposed, and the manual says so.

## Wildcards

The check runs before the proposal and not in apply, because logs hold such grants and must replay to the same state. A whole `*` segment is refused as
well, so that no more literal ones are stored before it gets a meaning. `?` and brackets stay legal: they occur in real names.

## Removals

The first plan counted a subject's grants in apply. Two things stopped it. Scans do not see the writes of the same `Apply` call, and replicas
cut those calls at different entries, so the stored count would differ between replicas. And anyone may revoke their own subject, so a batch of 10,000 such writes would
put 10,000 scans in front of every other revocation.

Instead the replica that answers counts after the release. The index already knows the lowest log index that revoked each grant, and a grant is retained for
an hour after its expiry, which is the retry window. "Unexpired at the write's floor and revoked at the write's index" is therefore the same on every
replica and every retry, with nothing stored. The price is that two writes in one entry both claim a grant. Only what a later state cannot show is
stored in the outcome, from cluster format 2 on: whether a role was held or a serial number was new, and how many requests were pending.

The count delays the answer, not the revocation. On Pebble with 100,000 grants whose lifetimes spread over 2,000 hours, on a busy machine, three runs each:
4 to 43 µs for a revoke, 0.7 to 2.6 ms for a subject with 9 grants, 38 to 48 ms for one with 10,000, and 0.7 to 1.0 s for a batch of 2,000 subjects.

No match is not an API error, because removals must stay safe to repeat. For the exit code both choices can leave access behind: 0 hides a typo, and 1 stops an
offboarding script at a person whose grants have all expired, before its later steps. `role remove` names one object, as `node remove` does, so it exits
with 1. The others print a warning.
