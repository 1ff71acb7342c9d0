# A rebooted voter never rejoined without a link to the leader

- **Found by:** an independent model tester of storage.
- **Symptom:** it waited without end, although it reached three voters that served.
- **Cause:** the leader cost counted only replies to lease rounds, which a node without a Raft ID does not send.
- **Fix:** an answered recovery probe counts as a link, so the leader hands over.
- **Cost:** none.
- **Tests:** `TestVoterRejoinsWithoutALinkToTheLeader`, with a mutant.
