# An agent ignored `allow_pending`

Found by a model that tested version 0.5.0.

- **Symptom.** At an agent that forwards its checks, a batch with `allow_pending` waited for its slowest check.
- **Cause.** The pipeline marked checks as pending only after an attempt that had decided some, and such an agent decides none by itself.
- **Fix.** The pipeline forwards copies of the checks, and answers once the results have paused for 10 ms. An allow that may have expired meanwhile is pending too. The copies stay charged until their results arrive.
  Forwarding one unary `BatchCheck` instead would lose the hedging and the clock of the streams.
- **Test.** `TestForwardedBatchWithAllowPendingSkipsItsSlowestCheck`
