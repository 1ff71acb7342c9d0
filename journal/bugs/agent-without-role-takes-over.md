# An agent without a role took the sockets from a healthy one

Found by a model that tested the clients of version 0.6.0.

- **Symptom.** A successor with another subject failed the chart's startup probe, and yet answered all callers with `PERMISSION_DENIED` while the old agent was idle.
- **Cause.** The takeover waited only for a ready replica, which needs no role.
- **Fix.** The successor asks for its roles. If it cannot check other subjects and the running agent can, it logs that and waits. Requiring the role always would have stopped the takeover between agents that check only their own subject.
- **Limit.** The scopes of the roles are not compared.
- **Test.** `TestAgentTakeoverNeedsARole`
