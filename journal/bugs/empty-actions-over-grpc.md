# Open: over gRPC, an empty list of actions requests the whole entitlement

- **Found by:** the journal had admitted it, and an independent model tester of the model reproduced it.
- **Symptom:** a generated client that sends `actions: []` by mistake gets all actions of the entitlement. An empty filter likewise selects everything.
- **Cause:** protobuf encodes an empty list or string as no bytes.
- **Why it stays, as a trade-off:** the mistaken request is byte for byte the documented one for the whole entitlement, which every released SDK and command line sends. Any rule of the server gives both one answer.
  Requiring a new field for the whole entitlement would fix it. That was not built, because it would refuse those clients' requests, break-glass included, from the upgrade on. An optional field would not change what the mistaken caller sends.
- **Failed attempt:** refusing a request that names an entitlement and no action. It fixed the test, but refused the request for the whole entitlement too, so 45 other tests of elevation failed.
- **Extent:** the caller may request those actions anyway, and the result and the approvers show them. JSON, the flags and the SDK can see the difference, and refuse the empty list.
- **Test:** `TestKnownIssueEmptyActionsOverProtobufRequestEverything` is expected to fail.
