# An opaque request target skipped the check behind Caddy

An independent model tester of the connectors found it.

- **Symptom.** With the shipped Caddyfile, a user without a grant sent `POST x:https://REPLICA/healthz?title=a`, and the application received it.
- **Cause.** Go parses that target as an opaque URL, which Caddy's `uri` does not replace. The subrequest went to `/healthz`, and Caddy takes any 2xx for an allow.
- **Fix.** The Caddyfile answers 400 to a target whose path does not start with a slash. Users must copy those two lines.
- **Cost.** Users must update their Caddyfile.
- **Test.** `TestNoFormOfRequestTargetSkipsTheCheck` sends six forms of target through all three proxies.
