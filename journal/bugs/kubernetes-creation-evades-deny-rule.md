# In Kubernetes, the other way of creating an object evaded a deny rule

Found by a model that tested the connectors of version 0.6.0.

- **Symptom.** A rule on `create` for a collection stopped `kubectl create`, but not `kubectl apply --server-side`. A rule on one namespace stopped only the latter.
- **Cause.** The review of a POST names the collection, and that of a server-side apply the object. A namespace's own name also puts it under `namespaces/NAME`. Only the POST reached further resources, and only within its collection.
- **Fix.** Both reach the collection, the object in it, and for a namespace its own object.
- **Cost.** A rule that covers `create` on one namespace denies the POST of any namespace, because that review lacks the name.
- **Test.** `TestKubernetesAPIServer`
