# A reactivation under an offboarded linked name kept the leaver's groups

- **Found by:** a model that read the classification of SCIM writes while it fixed the links of people.
- **Symptom:** one request activated an inactive user and renamed it to a linked subject that an offboarding had suspended. Its assigned groups applied at once, although it might be a new hire.
- **Cause:** a write had one cause of uncertainty. That of the subject came first, and it does not make groups dormant.
- **Fix:** with the rule `LinksOutlastUncertainty`, a reactivation makes the groups dormant whatever its subject is.
- **Cost:** none.
- **Test:** `TestReactivationUnderAnOffboardedLinkMakesGroupsDormant`.
