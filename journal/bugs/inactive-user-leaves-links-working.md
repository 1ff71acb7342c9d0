# Open: an inactive user that takes a linked name leaves the linked certificate working

- **Found by:** a model that tested version 0.6.0 with random SCIM histories, before its release.
- **Symptom:** an admin links a sign-in and a certificate. SCIM then creates an inactive user under that sign-in, or renames one to it. The sign-in is suspended, and the certificate keeps its access.
- **Cause:** only the deactivation of an active user offboards linked subjects, and only those that its person had before the write.
- **Failed attempt:** the inactive user also suspended the linked subjects, and its first activation reinstated them. A model that tested this found that such a suspension looks like the trace of a lost user.
  SCIM's later user of a linked sign-in then became another person, so that one sign-in approved the other's request. Two further histories left a certificate wrongly suspended or reinstated. That was worse, and the change was undone.
- **Test:** `TestKnownIssueInactiveUserLeavesTheLinksOfItsNameWorking`
