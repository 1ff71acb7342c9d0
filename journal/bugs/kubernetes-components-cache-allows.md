# Kubernetes components served a revoked grant from their own caches

Found by a model that tested version 0.5.0.

- **Symptom.** `kube-scheduler` served its metrics for 10 s after a revoke.
- **Cause.** Components that delegate their authorization cache the API server's answers. The manual's instructions turned off only the API server's cache.
- **Fix.** The manual names each component's setting. No answer of a webhook can limit these caches.
- **Test.** `TestDocumentedFlagStopsTheCacheOfAKubernetesComponent` runs the scheduler with the manual's flag. The kubelet's setting has not been run.
