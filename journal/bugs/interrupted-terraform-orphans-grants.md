# Terraform left grants that `destroy` did not revoke

Found by four models that tested version 0.5.0.

- **Symptom.** After SIGINT, or a restore that undid an update, a grant allowed that no plan showed.
- **Cause.** The provider knew a grant only by the ID in a response, and the signal canceled the call.
- **Fix.** A write that has started finishes. Each resource labels its grants, and finds them by the label. An unknown outcome leaves a tainted resource. A creation fails with the ID of an equal grant, which covers a killed provider.
- **Test.** `TestResourcesKeepTrackOfTheirOwnObjects`
- **Cost.** Two resources cannot create equal grants, so a grant cannot be replaced by an equal one with `create_before_destroy`. The label needs cluster format 5.
