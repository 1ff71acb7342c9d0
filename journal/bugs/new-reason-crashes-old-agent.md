# A new kind of denial crashed an older agent

- **Found by:** a model that tested upgrades to version 0.5.0.
- **Symptom:** an agent of version 0.4.0 panicked on the first check that a deny rule or a condition denied. Over gRPC it exited, and over HTTP the call failed. It allowed nothing wrongly.
- **Cause:** the agent counts checks in an array that is indexed by the reason. Version 0.5.0 added three reasons, and its agent has the same array.
- **Fix:** the SDK now sets `first_id` in its heartbeats, which earlier replicas ignore. If a stream starts with the heartbeat of the earlier SDKs, its checks without a context get `NO_GRANT` for those reasons.
  Versions 0.4.0 and 0.5.0 cannot be told apart otherwise: they have the same Go and gRPC versions, TLS settings, ALPN names and first messages. An agent reports a reason that it does not know as `NO_GRANT`.
- **Second attempt:** a stream that has carried one context gets exact reasons from then on (`TestEarlierStreamGetsExactReasonsOnceItHasSentAContext`). A comparison of both versions' sources found one further difference:
  the `grantd` program of version 0.5.0 links gzip, so its gRPC calls have `grpc-accept-encoding`. That does not help. A direct stream has no headers, and any Go program may link gzip or not.
  Coarse reasons in `BatchCheck` and `Explain` for callers without it would end the remaining crash, but would take exact reasons from more programs of version 0.5.0.
- **Still open:** if an allow expires while an agent of version 0.4.0 collects a batch, the agent repeats the batch with `BatchCheck`, whose reasons are exact. That call looks like the call of any generated client.
- **Test:** `TestAgentWithoutUpgradeGetsADenialOrARefusalUnderADenyRule` and `TestReasonOfALaterVersionIsADenial`. `TestKnownIssueAgentWithoutUpgradeFailsWhenADenyRuleStartsDuringABatch` shows the open part.
- **Cost:** commands, agents and Go programs of version 0.5.0 also get the coarser reason until a stream has carried a context (`TestKnownIssueAgentOfFormat5GetsNoGrantUnderADenyRule`). The metrics and the decision log of the replicas keep the exact one.
