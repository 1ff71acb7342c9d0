# Open: a client with two load balancer addresses stays at a site that is cut off

- **Found by:** a model that tested the fixes of the client for version 0.6.0.
- **Symptom:** all checks failed with `NO_QUORUM` and a valid session ended, although both addresses led new connections to a healthy replica.
- **Cause:** `runCurrentStream` looks for a new route only if `isOnlyRoute` holds, which is false once another address has ever answered.
- **Fix:** none has been tried. `isOnlyRoute` could mean that no other address works now.
- **Test:** `TestKnownIssueTwoBalancerAddressesStayAtRefusingReplicas` is expected to fail.
