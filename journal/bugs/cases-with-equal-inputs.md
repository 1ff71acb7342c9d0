# Cases that a client or a node cannot recognize

Each has an expected-failure test, and a row in the known issues.

| Case | Why it remains |
|---|---|
| After a data loss, a lost revoke runs again if its caller created the ID with a clock that is ahead | No surviving disk has the ID, so the retry equals a new revoke. Refusing both would block revokes for minutes for a caller that cannot replace its ID. The repetition ends only the named grant. |
| A new SDK client trusts a replaced machine until it reaches another node | Its inputs equal those from a valid node whose peers it cannot reach. Waiting for a second node would fail clients that have a route to only one. |
| JSON and generated clients trust a replaced server key | Their TLS libraries read no trust record. Short-lived server certificates would need the authority's key to be online. The SDK's test covers the same cause. |

A voter that dies within a cold start is another matter. Four voters might finish without it, as they do beside a hung disk. That remains an open bug. The change was examined, but neither modeled nor built:

| The voter dies | Obstacle |
|---|---|
| Before its offer, as in the test | Its disk can hold the only copy of a committed entry, and its earlier statuses predate the others' retirement. The offers would have to precede every retirement, which needs a new phase and a new model. |
| Between its offer and its commit, which takes about 200 ms | Each voter compares the offers with its own log before it commits. A voter with a hung disk still does, but a dead one does not, and may be the only one that can see a conflict. |
