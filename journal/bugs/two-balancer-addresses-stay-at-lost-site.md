# A client with two load balancer addresses stayed at a site that was cut off

- **Found by:** a model that tested the fixes of the client for version 0.6.0.
- **Symptom:** all checks failed with `NO_QUORUM` and a valid session ended, although both addresses led new connections to a healthy replica.
- **Cause:** the client looked for a new route only if no other address had ever answered.
- **Fix:** it also does so if no address works now, or if an address's calls fail while its check stream works. An address that discovery lists for exactly one node is exempt, so a fleet adds no handshakes to an outage.
- **Test:** `TestTwoBalancerAddressesLeaveRefusingReplicas` and `TestEachCallLeavesAFailedReplicaBehindLoadBalancers`.
- **Cost:** while its whole cluster refuses, a client with such addresses makes a handshake about every 2 s.
