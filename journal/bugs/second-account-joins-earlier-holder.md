# `--returning` for a new hire's second account reinstated a leaver's certificate

- **Found by:** a model that tested the fixes of people in version 0.6.0. One of those fixes had caused it.
- **Symptom:** a new hire got a leaver's linked sign-in and a second account. SCIM deactivated and activated both before an admin had decided. `person confirm --returning` for the second account reinstated the leaver's certificate.
- **Cause:** `findCertainHolder` divided a person only at each user's latest activation, so all earlier holders counted as one.
- **Fix:** from format 6 it divides the person at every unconfirmed activation.
- **Cost:** until the admin decides, `reinstate-subject` covers each earlier holder separately.
- **Test:** `TestEveryUnconfirmedActivationSeparatesHolders`.
