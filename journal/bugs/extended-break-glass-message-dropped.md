# The webhook dropped the message of break-glass access that still ran

- **Found by:** an independent model tester of the connectors and elevation.
- **Symptom:** access was extended during an outage of the endpoint. Two hours later, only the extension's message arrived.
- **Cause:** the queue's key is in the bucket of the request's own end.
- **Fix:** from format 4, the delivery of an extension queues its undelivered predecessor again, in the bucket of the latest extension. Moving all predecessors at each extension would be quadratic without a webhook.
- **Cost:** up to three more lookups and one key for each delivery of an extension.
- **Not covered:** an extension whose own message is never delivered, because the entitlement has since lost break-glass.
- **Test:** `TestExtendedBreakGlassRequestsAreEachDeliveredOnce`.
