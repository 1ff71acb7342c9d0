# `accept-time` resumed the old state of memory images

Found by a model that read the manual, the journal and the tests.

- **Symptom.** Five machines resumed from images that lacked a revoke. They reported a step of the witnesses, and after `accept-time` all allowed the grant.
- **Cause.** The images see the same as five paused machines. The command asked only about the time, and an admin whose removal was lost could run it.
- **Fix.** A replica admits a refused step ahead only after `confirm-disks`, which needs the CA's key and a new subject for each step. The declarations that exclude such an image exempt it: a VMClock device, `saved_mark_beyond_restore`, and `max_unconfirmed_outage` for a shorter step.
- **Cost.** One more command after a correct step ahead, or a freeze of all five machines, of over 5 s.
- **Remains.** Images serve their old state until their witnesses are corrected. No input shows the gap before that.
- **Test.** `TestAcceptedTimeResumesNoMemoryImages` with a mutant, `TestLongFreezeOfAllMachinesNeedsConfirmedDisksAndAnAcceptedTime` and `TestRunbook`.
