# Healthy check replicas at distant sites refused checks as lagging

- **Found by** a model that ran simulator seeds with round trips of 400 ms. It was the cause in 3 of 240 seeds with five voters.
- **Symptom.** A check replica without a lease answered `LAGGING`, long after the last fault.
- **Cause.** Voters commit an entry by a conditional commit, and a check replica learns of it up to a round trip later. The limit of 125 ms did not grow with the distance.
- **Fix.** The limit grows by the cluster's extra delay, as that of the leases does.
- **Cost.** Between distant sites, a replica that really lags delays checks by up to 425 ms before it refuses them.
- **Tests.** `TestDistantCheckReplicasDoNotCountAsLagging` and a mutant.
