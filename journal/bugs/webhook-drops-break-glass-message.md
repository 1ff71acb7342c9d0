# The webhook lost break-glass messages, and a leader without the setting sent none

- **Found by:** a model that reviewed the manual of version 0.5.0.
- **Symptom:** if the receiver was down until an hour after the access had ended, nobody was told of it. While a voter without `webhook` led, no message was sent.
- **Cause:** the queue only listed requests, which the state deletes an hour after their end. Only the leader read it.
- **Fix:** with the rule `BreakGlassMessagesAreSaved`, the state keeps a copy of each of the last 256 break-glass requests until its delivery, and the sender retries it for seven days. If a message waits and the leader's status shows no webhook, the first voter by name that has one sends.
- **Cost:** a rule of format 6, the status field `has_webhook`, and one read every 5 s on each voter with a webhook. A new webhook gets the break-glass requests of the last seven days.
- **Test:** `TestBreakGlassMessageOutlastsItsRequest`, `TestFirstVoterWithTheWebhookSendsForALeaderWithoutIt`.
