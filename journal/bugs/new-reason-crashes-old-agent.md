# Open for version 0.4.0: a new kind of denial crashes an older agent

- **Found by:** a model that tested upgrades to version 0.5.0.
- **Symptom:** an agent of version 0.4.0 panics on the first check that a deny rule or a condition denies. Over gRPC it exits, and over HTTP the call fails. It allows nothing wrongly.
- **Cause:** the agent counts checks in an array that is indexed by the reason. Version 0.5.0 added three reasons, and its agent has the same array.
- **Fix for later versions:** an agent reports a reason that it does not know as `NO_GRANT`. A replica must not send a new reason to an agent of version 0.5.0.
- **Why version 0.4.0 stays open:** only the replica could protect it, by answering `NO_GRANT`. The check streams of versions 0.4.0 and 0.5.0 have the same handshake, and the same bytes for a check without a context.
  Any such guard would therefore also take `DENIED_BY_RULE`, `CONDITION_FAILED` and `CONTEXT_MISSING` from every agent and Go program of version 0.5.0, whose manual promises them.
  The upgrade steps already require new agents before the last node, and now say why.
- **Test:** `TestReasonOfALaterVersionIsADenial`. `TestKnownIssueAgentWithoutUpgradeFailsOnADenyRule` is expected to fail for version 0.4.0, and requires the exact reason from an agent of version 0.5.0.
