# A change of the Kubernetes issuer locked out every pod

Found by a model that tried public bug reports of other products on version 0.5.0.

**Symptom.** Renewed tokens were refused until the replicas restarted, and both issuers could not be listed with one prefix.

**Cause.** A replica read the issuer from `token_file` only at its start.

**Fix.** Each refresh of the keys reads the issuer again, and the former ones stay accepted until a restart. Entries with the same `keys_url` can share a prefix.
Accepting any issuer that the keys have signed was rejected, because clusters that were cloned can share their keys.

**Test.** `TestIssuerFollowsTheTokenFile` and `TestOnlyIssuersOfOneKubernetesClusterShareAPrefix`.
