# A changed external ID undid a link from version 0.5.0

- **Found by:** a model that tested the fixes for version 0.6.0, before its release.
- **Symptom:** two linked accounts with one `externalId` became two people when one ID changed. One could then approve the other's request, and escape its suspension.
- **Cause:** only a link in format 6 marked its person, and a correction separates the users of an unmarked one.
- **Fix:** the migration to format 6 marks every person with several subjects, and until it ends each counts as marked.
- **Cost:** users that shared an ID by mistake before format 6 need `person unlink`.
- **Test:** `TestCorrectedExternalIDKeepsALinkFromFormat5`.
