# Open: SCIM's user of an offboarded, linked sign-in becomes another person

- **Found by:** a model that tested the fixes of people in version 0.6.0.
- **Symptom:** an admin links two sign-ins. SCIM deactivates the user of the first, and only then creates one for the second, with another `externalId`. After `person confirm --returning` they are two people.
  One approves the other's request, and a suspension of one misses the other. A corrected `externalId` that offboards the linked sign-in has the same effect.
- **Cause:** the offboarding suspends the linked sign-in, which has no user yet. `classifySubject` takes that suspension for the trace of a lost user, so `storePerson` removes the name from its person. The confirmation does not join them again.
- **Why it is open:** no fix was tried. The uncertain activation would have to record the person that it left, so that `--returning` can join them. Keeping the link instead would give a new hire the leaver's certificate.
- **Test:** `TestKnownIssueUserOfAnOffboardedLinkBecomesAnotherPerson`
