# The status showed a confirmer as unreachable after one late reply

- **Found by** a model that deployed version 0.5.0 from the manual.
- **Symptom.** One sample of `status` on a busy machine showed two running confirmers as `unreachable`.
- **Cause.** The status showed the state that selects confirmers for calls, which changes after one reply that is 2 to 10 ms late. The original sample was not reproduced, but a test shows that one late reply has this effect.
- **Fix.** The status reports a confirmer as live until it has confirmed nothing in time for three probes. Calls still avoid it at once.
- **Test.** `TestStatusReportsAConfirmerAsUnreachableOnlyAfterSeveralProbes`.
