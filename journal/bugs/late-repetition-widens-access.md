# A late repetition asked for more than the request that it repeated

- **Found by:** an independent model tester of the connectors and elevation.
- **Symptom:** two hours after a request for `read` on `db/orders/**` for 15 minutes, `requests repeat` got all of the widened entitlement for 8 hours.
- **Cause:** the command copied the audited write, whose empty fields mean all that the entitlement allows.
- **Fix:** it takes the access from the event's change, and a default lifetime from the event of the grant. The API cannot name several parts, so the command refuses a whole bundle whose entitlement has grown.
- **Cost:** one more query for a bundle, and the action sets if it has any. A lifetime that a membership shortened is repeated as shortened.
- **Not covered:** the log has no lifetime for a request that named none and was never granted. An update of a bundle between the command's comparison and its request is not seen.
- **Test:** `TestRepetitionFromTheAuditLogIgnoresAWiderEntitlement`. The test of bundles in `test/workflow_test.go` had accepted a grown bundle, and now expects the refusal.
