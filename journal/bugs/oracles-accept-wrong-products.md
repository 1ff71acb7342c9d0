# Four oracles accepted wrong versions of the product

- **Found by:** a model that reviewed the changes to the tests of version 0.5.0.
- **Symptom:** a mutant that answers `VALIDITY_UNCERTAIN` for a false condition passed every seed, and so did one that states a broken path of memberships.

| Oracle | What it had stopped checking | Fix | Test |
|---|---|---|---|
| `mayGiveReason` | It accepted `VALIDITY_UNCERTAIN` for any grant with a condition. | The condition must possibly hold in a part of the interval, and not certainly in all of it. | The mutants "a false condition is uncertain" and "a true condition is uncertain" |
| `hasReplaceablePath` | The path had moved to `AccessRequest.membership_ids`, which the checker never read. | That path must lead to the group, and last until the grant's expiry. The simulator refuses a fixed path, so the product cannot select its oracle. | The mutant "a request states a path without its first membership" |
| `waitForSubleases` | It skipped an agent whose parents can all resume from an image. | Such an agent must have no sublease. | `TestSeedsWithVMClockAndAgents` adds the seeds in which `may-freeze` clusters offer subleases. |
| `verifyThirdFault` | A reduction could take 4 s plus seven times the extra round trip. | The factor is 2, and the guarantees state that bound. | No reduction exceeded it in the 60 seeds from 9,000,000,000. |
