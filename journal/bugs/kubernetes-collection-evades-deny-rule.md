# Kubernetes listed and deleted what a deny rule covered

- **Found by:** a model that tested the enforcement points of version 0.5.0.
- **Symptom:** `kubectl get secrets --all-namespaces` printed a denied Secret, and a deletion of the collection deleted it.
- **Cause:** the webhook checked only the collection's path and verb.
- **Fix:** the check carries the [reach](url-spelling-evades-deny-rule.md) of the request: the patterns of the objects, and the actions that would read or delete them directly. The deletion of a namespace reaches everything in it.
  A model that tested this fix still created, evicted and scaled denied objects, and read them through `status`. Those requests, changes that return their object, the second API group of events and the deletion of a custom resource's definition now have a reach too.
- **Cost:** a rule on one object denies the list of its collection, and the creation of other objects in it. A rule on a whole namespace denies the lists of cluster-scoped custom resources, because a review does not tell them from namespaced ones.
- **Test:** `requireDenyRulesReachObjects` in `TestKubernetesAPIServer`.
