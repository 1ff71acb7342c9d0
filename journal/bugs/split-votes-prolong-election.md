# Repeated split votes left a connected majority without a leader for 20 s

- **Found by:** a model that ran simulator seeds, in 1 of 15,000. It was not tried on real processes.
- **Symptom:** with [sync leases](../decisions/sync-leases.md), a partial partition cut the leader off. Three voters had all their links, and yet seven terms elected nobody.
- **Cause:** a candidate with three votes and a refusal campaigns again after three rounds. A voter that refused it for its longer log campaigns after 200 ms, so the two always split the next vote.
  The [backoff for slow disks](slow-disk-prevents-election.md) then delayed each further term by up to 11 s.
- **Fix:** a candidate that has seen no rival waits nine rounds.
- **Undone:** a voter that had refused its vote also skipped the backoff. An independent model tester showed that two voters then split every vote beside a third with syncs of 2.5 s.
- **Cost:** after a split vote with a rival that it does not hear, a candidate campaigns 300 ms later.
- **Test:** `TestRepeatedCampaignYieldsToALongerLog`, with a mutant.
