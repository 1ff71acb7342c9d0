# After a corrected external ID, a suspension refused the other user's tokens

- **Found by:** a model that tested the fixes for version 0.6.0, before its release.
- **Symptom:** Bob was suspended while he had Ann's `externalId`. After its correction and her reinstatement, her tokens were still refused, and his were accepted under another name.
- **Cause:** a suspension stores the IDs that it refuses, and the separation left them unchanged.
- **Fix:** the separation sets them to those IDs of the corrected user that no other person has.
- **Test:** `TestSuspensionRefusesOnlyTheCorrectedExternalID`.
