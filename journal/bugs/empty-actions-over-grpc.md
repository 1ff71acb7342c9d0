# Over gRPC, an empty list of actions requested the whole entitlement

- **Found by:** the journal had admitted it, and a model that tested the data model reproduced it.
- **Symptom:** a generated client that sent `actions: []` by mistake got all actions of the entitlement.
- **Cause:** protobuf encodes an empty list as no bytes, so the mistaken request equaled the documented one for the whole entitlement.
- **Failed attempt:** refusing every request without actions. That refused the request for the whole entitlement too.
- **Fix:** from format 5, such a request needs `all_actions`, or the header with which the Go SDK states that it refuses an empty list. JSON can tell the two apart.
- **What remains:** over gRPC, an empty filter of a list still selects everything that the caller may list.
- **Tests:** `TestOnlyPlainGRPCMustConfirmThatARequestOmitsItsActions` and `TestAgentPassesOnWhetherActionsWereOmittedOnPurpose`.
