# No replica started with two Kubernetes clusters that have the default issuer

Found by a model that tried public bug reports of other products on version 0.5.0.

**Symptom.** Each replica exited with "the issuer is configured twice".

**Cause.** The issuer alone selected a token's verifier.

**Fix.** Among entries with one issuer and different `keys_url`, the signing key selects it. An unknown key refreshes all of them at once. A key that two clusters publish identifies neither, so its tokens are refused.

**Cost.** The first use of such a token takes one more signature verification for each cluster.

**Test.** `TestClustersWithOneIssuerDifferByTheirKeys`.
