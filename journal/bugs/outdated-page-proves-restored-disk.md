# An outdated page proved a restored disk current

Found by an independent model tester of the recovery's fixes.

- **Symptom.** Three replicas ran without their witnesses, and then got their earlier disks back. They allowed a revoked grant until they met another voter.
- **Cause.** The witnesses' pages still named those disks, and the saved mark counted only if the page proved nothing.
- **Fix.** A saved mark with a higher sync count always marks the disk as old.
- **Test.** `TestSavedMarkOverrulesAnOutdatedPage`
