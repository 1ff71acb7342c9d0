# A takeover ended thousands of one client's sessions

An independent model tester of the clients found it under `may-freeze`, without a fault. It is partly open.

- **Symptom.** Of 10,000 sessions, 3,767 ended with `DECISION_PENDING` and 19 with `EXPIRED` when a longer grant took over.
- **Cause.** Each session made its own `Explain` call, 32 at a time. At a quorum round for each, 8 s sufficed for about 6,200.
  A timer that had fired also ended a session whose deadline was extended while the timer waited for the mutex, which explains `EXPIRED`.
- **Fix.** Sessions of one query share a call until it is sent, so none gets an answer from before it asked. The limit is 128, and the timer reads the deadline again.
- **On processes.** In one run each, all 10,000 sessions of one query continued. With 10,000 different queries, 6,522 continued at a limit of 32, and all at 128.
- **Cost.** Up to four times as many concurrent calls from one client, and no more in total.
- **Remains.** More different queries than 128 concurrent calls answer in 8 s: by extrapolation, about 25,000 with quorum rounds. Without a limit, a mass expiry would flood the replicas.
- **Test.** `TestSessionsOfOneQueryShareTheExplainsOfATakeover`, `TestExpiryTimerDoesNotEndAnExtendedSession`, and `TestKnownIssueTakeoverOfManyQueriesEndsValidSessions` for what remains.
