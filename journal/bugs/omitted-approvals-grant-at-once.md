# An entitlement without `required_approvals` granted at once

- **Found by:** the manual had admitted it.
- **Symptom:** a program, a configuration file or a Terraform resource that omitted the approvals and the approvers defined an entitlement that anyone among its requesters could use without review.
- **Cause:** protobuf decodes an omitted number as 0.
- **Fix:** from format 6, a replica refuses a write after which an entitlement would begin to grant at once, unless it is break-glass or the caller confirms it. JSON confirms with an explicit 0, and gRPC with `grants_at_once`, which the Go SDK sends as a header that version 0.5.0 ignores. Files and Terraform need an explicit 0 in every format, unless the entitlement already grants at once.
- **Cost:** programs and files that rely on the omission must state it.
- **Tests:** `TestEntitlementWithoutApprovalsNeedsAConfirmation`, `TestEntitlementWithoutApprovalsNeedsAConfirmationThroughAnAgent` and `TestFileMustStateThatAnEntitlementNeedsNoApproval`.
