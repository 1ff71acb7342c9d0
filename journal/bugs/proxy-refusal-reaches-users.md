# A replica that refused the proxy's certificate gave every user 401

An independent model tester of the connectors found it.

- **Symptom.** After the first replica got an earlier `ca_file` back, nginx, Traefik and Caddy answered 401 to users with a grant.
- **Cause.** Forward-auth sent the refusal of its own caller with the API's status, which a proxy takes for a verdict.
- **Fix.** That route answers 503 with the same body, as Envoy's adapter does. nginx and Traefik then try the next replica. Caddy retries no 503, and a model that tested the fix showed that it stayed at that replica. Its health check is now an authenticated check, which adds four denials a second to each replica's metrics and decision log.
- **Cost.** Caddy's health checks, as above.
- **Test.** `TestRefusalOfTheProxyIsNoVerdict` and `TestProxiesLeaveAReadyReplicaThatRefusesTheirCertificate`.
