# A stall after a reboot counted as a freeze

Found by an independent model tester of the clocks.

- **Symptom.** A replica that stalled just after its start reported `freeze_detected`, and took a quorum round for each check. Since [that finding is saved](restart-forgets-freeze.md), no restart ended it.
- **Cause.** The peers' run times lead the local one if a link's first message was delayed.
- **Fix.** A voter's baseline must also have been wholly ahead of the local one, which no delay can cause.
- **Cost.** None.
- **Remains.** Two voters whose timebases are all fast show the same as a freeze (`TestKnownIssueTwoFastVotersFeignAFreeze`). Requiring three would miss a freeze while a site is down.
- **Test.** `TestLeadOfRunTimesAloneIsNoFreeze`.
