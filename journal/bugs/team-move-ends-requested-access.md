# Leaving one of two teams ends requested access

- **Found by:** an independent model tester of the connectors and elevation.
- **Symptom:** Alice is in the requester group through `sre` and `dba`. Her removal from `sre` revokes her active and her pending request.
- **Cause:** a request stores the one path of memberships that ends last, as a delegation does, and its grants end with any membership of that path.
- **Fix:** none, and none was tried in code. The check index, the revoked index of a grant, the audit of cascades and the history checker all take a grant's path as immutable.
  A removal changes only the member's own memberships. To move paths, the removal of a nested group would have to visit the requests of everyone below it, and a removal must be bounded and never refused.
  A search at each check would instead revive access when someone rejoins. Either is a redesign.
- **Cost:** the error only denies, and the requester can repeat the request at once.
- **Later:** fixed in format 5, as [request-bounds-and-paths.md](../decisions/request-bounds-and-paths.md) describes.
- **Test:** `TestRequestsLastExactlyAsLongAsTheRequesterStaysInTheGroup`.
