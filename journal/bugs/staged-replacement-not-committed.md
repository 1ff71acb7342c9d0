# A replacement without a quorum was not committed

- **Found by:** independent model testers of upgrades and of the core.
- **Symptom:** the new machine stayed refused, without end or for five minutes.
- **Cause:** there were four. The next leader had never heard of it; the admin's credential had expired; an earlier attempt in the log changed the key that it replaced; or a data loss had closed its operation ID. The retry of an attempt with an unknown outcome also failed on its own output directory.
- **Fix:** every holder passes it to the leader, who commits it without the credential's expiry and with the timestamp that a refusal asks for. It also replaces the keys of the unapplied attempts in its holder's log. A retry stages the saved entry.
- **Cost:** none. A revoked or suspended admin is still refused.
- **Tests:** `TestStagedReplacementIsCommitted` and `TestReplacementIsRepeatedWithoutAQuorum`.

A model tester of the fixes found a fifth cause: the holder had missed a rotation. A replacement now matches either key. [A later fix](staged-replacement-of-unknown-keys.md) covers a missed `retire-keys` or replacement.

Two of the tester's scripts reboot or replace three machines, and pass once they run [the `confirm-disks` that this now needs](recent-snapshots.md).
