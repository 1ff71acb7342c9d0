# The trust record forgot old retirements

- **Found by:** a model that reviewed the design of version 0.5.0.
- **Symptom:** after 256 further retirements, clients trusted a retired server key again, and a node that was behind a retired authority. After 16 further certificates of one machine, no command could retire its first key.
- **Cause:** the record bounded each list by dropping its oldest element.
- **Fix:** with the rule `RetirementsAreKept`, it drops no retirement and no retired authority. A retirement replaces the earlier ones of its authority whose keys it lists, and the commands merge up to 64 keys into one. Refusing a write at a limit was rejected, because it would block `node remove` for good. `node rotate` and `node move` retire a machine's earlier keys before it has too many. Authorities that were only removed from the CA files, which SPIRE does daily, would make the record grow without a bound. So voters report the expiry of each authority, and beyond 256 the record drops only those that have expired by the floor. A restored file with one of those admits nobody, because a chain expires with its first certificate that does.
- **Cost:** a rule of format 6. The record grows by about 34 bytes for each retired key. Two fields of the API, and one more report of a voter after the upgrade.
- **Test:** `TestOldestRetiredServerKeyAndAuthorityStayRetired`, `TestMergedRetirementsKeepEveryKeyInFewElements`, `TestRetirementReplacesAnEarlierOneThatItIncludes`, `TestFurtherServerCertificateRetiresTheKeyThatTheRecordWouldForget`. `TestRemovedAuthorityStaysRefusedUntilItsCertificatesHaveExpired`, `TestListedKeysHaveTheLatestExpiryOfEachAuthority`.
