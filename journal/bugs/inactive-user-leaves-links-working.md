# An inactive user that took a linked name left the linked certificate working

- **Found by:** a model that tested version 0.6.0 with random SCIM histories, before its release.
- **Symptom:** an admin linked a sign-in and a certificate. SCIM then created an inactive user under that sign-in, or renamed one to it. The sign-in was suspended, and the certificate kept its access.
- **Cause:** only the deactivation of an active user offboarded linked subjects, and only those that its person had before the write.
- **Failed attempt:** the user's history listed the suspended links, and its first activation reinstated them. A model that tested this found that such a suspension looked like the trace of a lost user,
  so that a linked sign-in became another person. The list also outlasted the suspension, and the person's other users did not read it. That was worse, and the change was undone.
- **Fix:** with the rule `InactiveUsersSuspendLinks`, the inactive user suspends the links. If it has never been active, the suspension itself is marked with `awaits_activation`.
  Any active user of the person ends a marked suspension, any further suspension removes the mark, and a marked subject is no trace of a lost user. A [link now also outlasts](offboarded-link-becomes-another-person.md) a real offboarding.
- **Cost:** the certificate of a user who is created ahead of the start date loses its grants, like the sign-in. The write is refused if it would suspend the last admin.
- **Tests:** `TestInactiveUserSuspendsTheLinksOfItsName`, `TestLinkedSubjectIsSuspendedWhileItsUsersAreInactive`, `TestUserOfALinkThatAwaitsAnActivationNeedsNoConfirmation`.
