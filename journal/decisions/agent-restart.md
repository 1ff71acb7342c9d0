# Restarting and monitoring agents

## Problem

An agent is its callers' only route to the cluster, and every call on its machine failed while it restarted. An upgrade of 50,000 agents
is 50,000 such outages. Its metrics were reachable only from its own machine.

## Restart

| Option | Result |
|---|---|
| **systemd keeps the sockets** | Chosen. It covers the ordinary `systemctl restart`, and new calls after a crash. New calls wait for the old process's exit and the new one's start. |
| The agent starts its successor and passes the sockets | Not built. No call would wait, but it needs a separate reload command, and `restart` would still fail callers. |
| The new agent renames its socket over the old one | [Built later](../bugs/agent-update-on-kubernetes-fails-callers.md) for the DaemonSet, with hard links, so that the running agent takes the path back from a successor that fails. |

Open sockets alone are not enough. The shutdown closed an HTTP/1.1 connection between two requests, and net/http drops a request that it reads after its
`Shutdown`. So the agent first answers with `Connection: close`, until no request has arrived for 100 ms and every new connection has sent one, for at most a second.
gRPC's two GOAWAY frames already avoid that race. Watches end at once, because they would use up the drain's timeout while new callers wait.

`TestAgentRestartFailsNoCaller` passes the sockets as systemd does, and keeps four callers busy.
With 40 restarts on six shared cores, in one run each:

| Build | Failed calls | Maximum latency of JSON, ms | Of gRPC, ms |
|---|---|---|---|
| Open sockets alone | 22, all JSON | 67 | 67 |
| **With `Connection: close` first** | 0 | 384 | 171 |

The units were checked with `systemd-analyze verify`, and were not run under a real service manager.

## Metrics

`--metrics-listen` serves only `/metrics`, without TLS. An agent has no server certificate, and one with a token has no certificate at all.
The address takes ten requests a second and 32 connections, so an anonymous client can delay scrapes but takes little from the checks.
The agents' job does not start with `grantd`, because the replicas' rules count the members of such a job as a cluster.
