# SCIM's user of an offboarded, linked sign-in became another person

- **Found by:** a model that tested the fixes of people in version 0.6.0.
- **Symptom:** an admin linked two sign-ins. SCIM deactivated the user of the first, and only then created one for the second, with another `externalId`. After `person confirm --returning` they were two people.
  One approved the other's request, and a suspension of one missed the other. A corrected `externalId` that offboarded the linked sign-in had the same effect, and so had an activation under a linked name.
- **Cause:** a user joined the person of its new subject only if the write needed no confirmation. Otherwise `storePerson` removed the subject from that person, and nothing recorded the link.
- **Fix:** with the rule `LinksOutlastUncertainty`, the user joins that person. If the subject was suspended, its links become the earlier holder of the unconfirmed activation, like those of a reactivated user.
  They stay suspended, `--returning` reinstates them, and `--new-hire` separates them. The subjects that the user had before stay with it.
  A person becomes undecided if the entry passes to yet another person first, and an active user of one holder does not prevent the offboarding of the other's links.
- **Cost:** until the admin decides, a suspension of either covers both, and neither can approve the other's request. The write is refused if they would have over 8 subjects together.
- **Tests:** `TestUserOfAnOffboardedLinkStaysWithItsPerson`, `TestConfirmationDecidesTheLinksOfAnOffboardedSubject`, `TestUnconfirmedUserOfAnOffboardedLinkNeverRestoresTheEarlierHolder`, `TestAccountOfAnUnconfirmedHolderDoesNotPreventAnOffboarding`, `TestActivationUnderALinkedNameKeepsTheLink`.
