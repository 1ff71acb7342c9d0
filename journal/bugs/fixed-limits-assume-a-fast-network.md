# Fixed time limits assumed fast DNS and a near operator

A model found these by applying other products' public bug reports to 0.4.0.

## Slow DNS

With a silent first name server, a lookup takes 5 s. The peer handshake allowed 3 s including the lookup, so a voter with an empty disk never
fetched the state. The SDK's limit of 5 s had the same fault.

| Option | Verdict |
|---|---|
| A longer handshake limit | It also bounds how many attempts overlap in a partition, and a resolver can be slower still. |
| A separate limit for the lookup | Every reconnection would take 5 s, which is many leases. |
| The lookup outlives its attempt, and the last addresses are kept | Chosen, in `internal/base/dialer`, for peers and the SDK. Only the first connection waits. Both authenticate the remote end, so an outdated address costs one attempt. |

## A distant operator

The commands that ask every node allowed 1 s for four round trips, whatever `--timeout` was. Waiting the whole `--timeout` would make
`doctor` take 10 s for each paused node. The first answer may now take the whole timeout, and the others a quarter of it more: 2.5 s by default,
against 1.6 s at a round trip of 400 ms. A paused node therefore delays these commands by 2.5 s instead of 1 s.

`recover accept-time` keeps its 4 s for the write, because that limit bounds the age of the time that it sends.

## Names

`init` refused absolute DNS names, accepted `0.0.0.0`, and could not put a load balancer's name into the certificates. The further names are in
`server-names.json` and not in `template.json`, because 0.4.0 refuses unknown fields there.
