# Four bugs of requests, renewals and removals that remain open

- **Found by:** the manual or the journal had admitted each.
- **Symptom:** (1) an empty `actions` list over gRPC requests the whole entitlement; (2) a delayed renewal allows after `EXPIRED`; (3) a removed requester keeps
  its running access; (4) revoking a misspelled subject exits with 0.
- **Cause:** (1) protobuf encodes an empty list like an omitted one; (2) see `renewal.md`; (3) a grant does not depend on the principal that made its holder a
  requester; (4) the cluster has no list of subjects.
- **Fix:** none was built.
- **Rejected:** by reasoning only: (1) a required field for all actions would refuse every existing client's documented request; (2) a renewal in two entries
  adds a wait to checks in replicas and agents; (3) existing SDKs take `ENTITLEMENT_NARROWED` for a change that ends nothing, so their sessions would miss it;
  (4) failing without a match would stop the documented scripts that offboard a subject whose grants have expired.
- **Tests:** the tests named `TestKnownIssue...` in `writes/elevation`, `writes/grants` and `cli`.
