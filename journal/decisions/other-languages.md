# SDKs for Python, TypeScript and Java

The examples for Python and TypeScript sent no operation ID. A retry after a dropped reply created two grants, and access survived the revoke of one. Java had no example.

## Types

| Option | Result |
|---|---|
| gRPC with each language's protobuf runtime | Large dependencies, whose versions conflict with the application's. Rejected. |
| A stock OpenAPI generator | It knows nothing of operation IDs, pages or Unix sockets, and those are the point. Rejected. |
| Templates over `api/openapi.json`, with the output committed | Every change of the schema would also change generated files in three languages. Rejected. |
| The same, run by each package's build | Chosen. The types cannot be stale. The build needs Go; the package does not. |

## Retries

Failover stays in the agent. The agent cannot handle the loss of its own reply, so each SDK has one small class for that: it mints the IDs, remembers whether an attempt may
have run, and replaces an ID with a refused timestamp only if none has. One set of scenarios in `test/sdk` drives all three through a proxy that drops, truncates, withholds and replaces replies.

Each language had its own way to give a wrong answer. In Python, a denial was a dict and so true, and a forked process would share its parent's connections. Express continues with a request
after `next(undefined)`. Java's `getBytes` turns an unpaired surrogate into `?`, which is another subject. The JDK's HTTP clients cannot use a Unix socket, so the Java SDK reads HTTP/1.1 responses itself.

## Overhead

`BenchmarkCheckOverhead` in `test/sdk` alternates every 100 checks between the SDK and the language's standard client on a kept connection, which also encodes and
decodes the JSON. The agent forwards to a dev cluster, and all processes share four cores. The figures are the medians of three runs, in microseconds.

| Language | Bare call | Bare | SDK | Overhead |
|---|---|---|---|---|
| Python 3.11 | `http.client` | 438, 462, 574 | 449, 480, 586 | 2% to 4% |
| Node.js 20 | `node:http` | 355, 313, 351 | 367, 333, 364 | 3% to 6% |
| Java 17 | `URLConnection` | 295, 275, 248 | 243, 210, 191 | -17% to -24% |

A faster server leaves the SDK a larger share. Against the test server, where a bare call takes 110 to 220 µs, Python adds 3% to 5%, Node.js 2% to 6%, and Java is 18% faster.
