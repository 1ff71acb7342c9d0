# Sign-in

## Problem

go-oidc's default verifier judges expiry by the wall clock, which grantd does not trust, and verifies a signature on every call. A check stream identifies its caller for each message. Tokens and certificates also name subjects in one namespace, and the first admin is `user:admin`.

## Time and caching

The verifier skips the expiry check and copies `nbf` and `exp` into the caller, so the code that judges certificates judges tokens too. The result then depends only on the token and the keys, and the cache needs no lifetime: it belongs to one version of the key set.

| Per call, for a 1 KB Ed25519 token, three runs of `go test ./internal/server/oidc -run - -bench .` on a busy AMD EPYC | Time | Allocations |
|---|---|---|
| Verify each time | 187 to 208 µs | 216 |
| `sync.Map` keyed by the token | 83 to 148 ns | 0 |

An LRU cache was considered and not built: it takes a lock on every hit. The map is emptied at 64 MiB instead.

The end-to-end test runs with one replica's wall clock 48 hours ahead and another's 48 hours behind.

## Keys

`oidc.RemoteKeySet` was the obvious choice. Its source shows two properties that rule it out. It fetches on every signature that fails, with no rate limit, so anonymous callers control the load on the provider. And it fetches only then, so a withdrawn key stays valid for as long as tokens verify. A loop of our own feeds `oidc.StaticKeySet` instead: every 5 minutes, and at most once a second for an unknown key ID.

Keys are not stored on disk. A replica that restarts while the provider is down answers tokens with a retryable error, and the others still have the keys.

## Subjects

| Option | Verdict |
|---|---|
| A free prefix, such as `user:` | With `preferred_username` as the claim, whoever registers `admin` is the first admin. |
| Refuse certificates in the token's namespace | Makes a collision visible, but the token still has the subject's roles. |
| The prefix must start with `oidc`, unless a switch says otherwise | Chosen. A collision needs a CA that issues such a name, or `shares_certificate_subjects`. |

## Streams

The SDK sent a token only when it opened a stream, and a stream stays open indefinitely, so checks would have failed for good after the first token's expiry. Letting the server end the stream was rejected: all of a client's streams share a token, and would end at the same instant with nowhere to fail over to. The client instead opens a successor when the token changes.

## The audience does not name the holder

The verifier accepted any token whose `aud` included grantd. Keycloak's audience resolver adds every client in which the user has a role, so the wiki's token, with `aud: [grantd, account]` and `azp: wiki`, signed in.

| Option | Verdict |
|---|---|
| Refuse several audiences | Refuses grantd's own tokens at providers that add a project or `account`, and misses `aud: grantd` with `azp: wiki`. |
| Refuse access tokens by `typ` | Providers do not agree on the marker, and another client's ID token can have the audience too. |
| Check `azp` and its equivalents, and without them every audience | Chosen. `trusted_client_ids` keeps deliberate delegation possible. |

## Vendors

| Deviation | Options | Choice |
|---|---|---|
| Entra ID backdates `iat` by 5 minutes. A mock with that showed the CLI assuming 64 min 59 s for a 60 min token, so it refreshed 3 minutes late. | `expires_in` describes the access token. The host's clock can be wrong. A margin of 7 minutes fits one vendor and exceeds Keycloak's default lifetime. | `exp` minus the response's `Date`, which is also the provider's clock. It is right with the host 48 hours off either way. |
| Entra ID has no `email_verified` | Accepting its absence trusts an attribute that is editable. | `xms_edov`, and an error that names it. |
| Group overage | Calling Microsoft Graph needs an access token and a vendor's API in the verifier. Continuing without groups looks like missing roles. | Refuse with the cause, as for more than 256 groups. It also refuses a person whose access is all direct, but at the first sign-in. |
| Google refuses `offline_access` | A test of the issuer fits one vendor. | Drop the scope if `scopes_supported` lacks it. That alone was not enough: Google also demands a secret from desktop clients. |
| Google's `email_verified` outlives the mailbox | | Require `hd` or a Gmail address, as Google's guide does. |
| Dex matches registered redirect URIs exactly, port included | A fixed default port collides on shared hosts. | Document a public client without redirect URIs, for which Dex accepts any loopback port. |

Dex at commit ab64ed77 was run once, with the documented clients. The earlier registration got "Unregistered redirect_uri" in both flows. With the new one, both flows, the groups and a refresh worked. Entra ID, Google and Keycloak were not run.

## A wrong guess

The CLI first counted a token's lifetime as `exp - iat` from its arrival, to be independent of the host's clock offset. The end-to-end test showed it sending a token that the cluster had already judged expired: `iat` is truncated to seconds. It now subtracts a second.
