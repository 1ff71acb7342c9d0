# Open: an agent of version 0.5.0 allows a Kubernetes list that a deny rule refuses

Found by a model that tested the clients of version 0.6.0.

- **Symptom.** With a deny rule on one object and a grant on its collection, a `list` or `watch` of that name is allowed once the replicas run version 0.6.0.
- **Cause.** Replicas send `NO_GRANT` in place of `DENIED_BY_RULE` to that agent. Its webhook then checks the collection, which allows.
- **No fix.** A replica cannot tell that agent from one of version 0.4.0, which the true reason crashes. That agent also allows a list of the whole collection, which has the object, with any replica. The upgrade starts with the agents.
- **Test.** `TestKnownIssueAgentOfFormat5GetsNoGrantUnderADenyRule` is expected to fail, and shows the cause.
