# Mapping other systems' requests onto checks

## Problem

An enforcement point sends text that its own users wrote: object IDs, URL paths, Kubernetes names. That text must not select
another resource. And each protocol has a way to turn "cannot decide", or an old answer, into an allow.

## Names and paths

The options were compared by counterexample, not by measurement.

| Option | Result |
|---|---|
| Join with `/` and rely on the check's validation | It refuses `..`, but the ID `public/x` lands inside a grant on `team/public/**`, and the Kubernetes name `web/exec` equals a subresource. |
| Refuse names with `/` | Safe, but such objects could never be granted. |
| `url.PathEscape` | Leaves `..` alone, and makes spaces and non-ASCII names unreadable in grants. |
| **Escape only `%`, `/`, `*`, dot segments and non-text** | Injective, and ordinary names are unchanged. |
| Normalize URL paths | Needs the application's rules. `/public/..;/private` is below `/public` for one server and is `/private` for another. |
| **Refuse ambiguous URL paths** | Right for each of those rules. An application with `%2F` in its paths needs its own mapping. |

One fuzz target inverts the escaping, and one compares accepted paths with decoding and `path.Clean`. Short runs (21,000 and
42,000 inputs) found nothing.

The Host header is not part of the resource. The client chooses it, and a proxy's default virtual host accepts any, so a grant on
one application would open another. The prefix comes from the proxy's configuration instead.

AuthZEN and Kubernetes bodies are decoded with the JSON v2 library. `encoding/json` matches names without case and keeps the last
duplicate, so an unknown member `"Action"` would replace `"action"`.

## Kubernetes

- **The cache.** Against kube-apiserver 1.34.3 with `authorizedTTL: 0s`, kubectl still read a config map after the revocation
  was acknowledged. With `cacheAuthorizedRequests: false`, the first request after each of five revocations was forbidden. The
  first case stays as a control test, which shows that the second can fail.
- **No opinion, not `denied: true`.** A denial would end the chain after one call, but it would lock out the whole cluster if an
  operator put the webhook before RBAC.
- **Failover.** A kubeconfig has one URL. Instead of requiring a load balancer, the generator writes one authorizer for each
  replica. With the first replica's witness killed, kubectl succeeded through the second. With both killed it got an internal
  error. The cost is that a refused request visits every listed replica.

### Verbs understate access

The first mapping used the verb as the action. Against kube-apiserver 1.34.3, a subtree grant of ordinary verbs then authorized
12 of 13 sensitive requests: `exec`, `attach`, `portforward`, three kinds of `proxy`, Secrets and `serviceaccounts/token`. Only
impersonation was refused. RBAC has the same verbs, but a rule names each subresource, and a subtree includes all of them.

| Option | Result |
|---|---|
| Document narrower grants | `pods/**` still includes `pods/web/exec`, and grants cannot exclude. |
| Check `create` for connections, whatever the verb | Does nothing for Secrets, and `create` on pods would still include `exec`. |
| Move sensitive requests to a second subtree | `kubernetes/prod/**` covers both, and access to one pod takes two grants. |
| Qualify the action for a denylist of subresources | An aggregated API can add one, such as a virtual machine's console behind `get`. |
| **Qualify it for Secrets and for all but an allowlist** | Unknown subresources fail closed, and the refusal names the action to request. |

Wrong guess: that only reads of Secrets need an action. The response to a `patch` contains the object. The cost of the choice is
that a grant of `get` on one named Secret, which was explicit, also needs the new action.

## Forward-auth proxies

The subrequest's headers are the whole question, and grantd cannot tell who wrote them. With `trustForwardHeader: true` behind a
trusted sender, Traefik 3.7.1 admitted `DELETE /private/a` on the client's `X-Forwarded-Uri: /public/a`. Caddy 2.11.2 forwards all
headers by default, and admitted one user on another's `X-User`. Both cases stay as control tests of the shipped files.

Requiring a secret header in the subrequest was considered. It would prove that the proxy sent the call, as its certificate
already does, and not that it replaced the other headers.

| Proxy | Failover | Why |
|---|---|---|
| nginx | `proxy_next_upstream`, with `max_fails=0` | By default one failure suspends a server for 10 s. With both suspended, the first request after a recovery got 500. |
| Traefik | A `failover` service behind a loopback entry point | `forwardAuth` has one address and no retry. The cost is that a local process can query decisions. |
| Caddy | `lb_policy first` with an active health check | It does not retry after a response. A `handle_response` route could repeat the call, but one that writes nothing admits the request. Not built. |

Two more ways to choose the user turned up in the documentation. The nginx file said that any authentication would do, but
`$remote_user` is parsed from the client's header whether or not `auth_basic` verifies it. And Envoy applies a route's header
changes after `ext_authz`.

## Envoy

A failed RPC admits the request under `failure_mode_allow`, so the adapter must not produce one. There were three sources:

1. The check's own error. The handler can convert that.
2. Authentication and admission, which run before the handler. `server.ErrorEncoder` converts those.
3. Decoding. Wrong guess: that a decoding error returns to the handler, where the second conversion covers it. grpc-go sends
   the status from inside `RecvMsg`. A test with the byte 0xff in the path got `INTERNAL`, and a proxied client chooses the path.
   The adapter now receives an empty message and decodes its unknown fields itself.

Two searches of Debian 12 and conda-forge found no Envoy package, so only the generated client has called the adapter. They found no Grafana either.
Envoy's generated types add 0.97 MB of symbols to a 53 MB binary and 0.75 ms to its start. A private copy of the few messages would
save that, but nothing would check it against the real schema.

## AuthZEN

The 22 JSON requests of the certification scenario's Basic Core and Batch Core sections were sent once to a dev cluster with the
scenario's fixture. All had the expected status and decisions. The official conformance suite was not run.

## OpenAPI

Two libraries were run on the schema in place of the project's 214-line generator. gnostic 0.7.1 wrote `paths: {}`.
protoc-gen-connect-openapi 0.25.8 wrote Connect's paths (`/grantd.v1.AdminService/AcceptGrants`) and Connect's error body. Both need an HTTP
annotation on every method, which would repeat the naming rule by hand and add an import for every user of the schema. The generator stays.

Building the document at run time from the linked descriptors cannot go stale, but those descriptors have no comments. A protoc
plugin sees them and runs with the other generators. A test compares the served document with the descriptors and the routes.

## Cost

`BenchmarkAdapters` sends one allowed request at a time over loopback; the interfaces take turns. Three runs of 3,000 requests
each, on 12 cores of an AMD EPYC VM with a load average near 120 from other work. The Envoy row predates the decoding change.

| Interface | p50, µs | p99, ms |
|---|---|---|
| `/v1/check` | 362, 350, 295 | 4.1, 4.0, 3.7 |
| AuthZEN evaluation | 355, 342, 280 | 4.0, 4.0, 3.5 |
| Kubernetes webhook | 356, 351, 281 | 3.9, 4.1, 3.7 |
| Forward-auth | 305, 302, 237 | 3.8, 3.8, 3.4 |
| Unary gRPC `Check` | 340, 329, 263 | 4.1, 3.8, 3.7 |
| Envoy | 484, 463, 369 | 4.9, 5.2, 4.9 |
| HTTP middleware | 327, 319, 266 | 3.9, 3.7, 3.8 |

The HTTP adapters are no slower than `/v1/check`, and the tails are the machine's scheduling delay. Envoy is 106 to 144 µs above a
unary `Check`. That includes the client, which builds a larger message and sends a deadline; the split was not measured.
Nothing was optimized.

```sh
go test ./test/adapters -run '^$' -bench Adapters -benchtime 3000x -count 3
```
