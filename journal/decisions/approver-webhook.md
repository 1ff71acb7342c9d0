# One webhook message from five nodes

Approvers learned of a request only by polling. A message must survive a restart and an election, and must not arrive five times.

| Option | Loses a message | Duplicates | Verdict |
|---|---|---|---|
| The node that received the request posts it | If it dies first | For each retry at another node | Rejected |
| A separate process on a watch | If it is down for longer than a cursor lasts, an hour | With two of them | One more thing to run and to make redundant |
| The leader, with a replicated watch cursor | Likewise | After an election | One refused message blocks all later ones |
| The leader, with a replicated queue entry for each request | No | Only between an answer and its record | Chosen |

The queue is one listing key, written with the request and reclaimed with its bucket. Apply writes it whether or not a webhook is configured,
because it must not depend on a node's settings. A delivery costs one write.

No sender can deliver exactly once to an endpoint that does not deduplicate, as a chat service does not. Recording before the post would
lose a message instead of repeating one, and a lost break-glass alert is worse. What remains is to make the window small:

- Each attempt starts with a linearizable read, so a leader that is cut off stops.
- A new leader waits 5 s, at first the sum of the timeouts of a post and of its record. A leader that hands over and keeps running finishes; one that stops does not.
- If only the record fails, only the record is retried.

To see what the wait gains by itself, an endpoint took 2 s to answer, and the leader was paused for 1.2 s during each post, which caused an election:

| The new leader waits | Messages for each of 3 requests |
|---|---|
| One poll, 250 ms | 2, 2, 2 |
| 5 s | 1, 1, 1 |

## A slow endpoint

The first sender made one attempt at a time, with a timeout of 3 s, chosen so that the wait above was short. That was the wrong trade: elections
are rare, and an endpoint that takes 3.5 s is slow for every message. It received each again and again, and a break-glass message waited
3 s for every routine one before it.

| Option | Verdict |
|---|---|
| A timeout of 30 s, and a wait of 32 s for a new leader | No duplicate at a handover, but an election often accompanies the incident that needs break-glass. Rejected. |
| A timeout of 30 s, and the wait stays 5 s | Chosen. One duplicate if an election meets an answer of over about 5 s. |
| Break-glass first, still one attempt at a time | It waits for the attempt in flight, now for up to 30 s. Rejected. |
| Four attempts in flight for each type, and `Retry-After` for each type | Chosen. The order of messages is lost, which retries had already given up. |

Finding a break-glass request takes a scan of the whole queue at each poll. Throughput was not measured, because requests arrive at the pace of people.

## Text

Escaping `&`, `<` and `>` stops Slack's `<!channel>` and disguised links, but other services that accept the same JSON have their own markup in `text`.
So `text` has nothing that a requester wrote, and the rest is in `plain_text` blocks, quoted so that a line break cannot imitate another field.
The test receiver verifies signatures with the Standard Webhooks library. No message has been sent to Slack itself.

## Outcomes

A channel saw a request, but not that someone had already decided it. The link led to the list of all approvals.

| Option | Result |
|---|---|
| Follow the audit log from a replicated cursor | No record announces a timeout, or the end of a pending request whose entitlement is revoked. Rejected. |
| Enqueue the outcome when the first message is recorded | A request that is decided within the poll interval, or during an outage of the endpoint, would get no message at all. Rejected. |
| A second listing, which gets the request at its creation | Chosen. The leader finds each outcome from the request's resolved state. |

The scan reads every pending request, so one that finds nothing is followed by a pause of 50 times its duration. That bounds the idle scan at 2% of a core.
The link leads to a page of the console, not to buttons in the chat, because a relay would approve as itself and not as the person who clicked.
