# Repeated split votes left a connected majority without a leader for 20 s

- **Found by:** a model that ran simulator seeds, in 1 of 15,000. It was not tried on real processes.
- **Symptom:** with [sync leases](sync-leases.md), a partial partition cut the leader off. Three voters had all their links, and yet seven terms elected nobody.
- **Cause:** a candidate with three votes and a refusal campaigns again after three rounds. A voter that refused it for its longer log campaigns after 200 ms, so the two always split the next vote.
  The [backoff for slow disks](bug-slow-disk-prevents-election.md) then delayed each further term by up to 11 s.
- **Fix:** a candidate that has seen no rival waits nine rounds. A voter that has refused its vote does not back off in that term.
- **Cost:** after a split vote with a rival that it does not hear, a candidate campaigns 300 ms later.
- **Tests:** `TestRepeatedCampaignYieldsToALongerLog` and `TestVoterThatRefusedAVoteCampaignsWithoutBackoff`, each with a mutant.
