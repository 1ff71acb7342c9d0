# After a rename and a new creation, an active user's certificate counted as offboarded

- **Found by:** a model that tested the fix of [a command for a colleague](colleague-reinstates-leavers-certificate.md), which had caused it.
- **Symptom:** SCIM renamed a user with a linked certificate, deleted it, and created it again with the same name and `externalId`. `reinstate-subject` refused the certificate, and no reinstatement or confirmation of the user covered it.
- **Cause:** the link names the former name, which records no external ID, so `listDisconnectedLinks` found no connection to the active user.
- **Fix:** only an inactive user, or a deleted one with a recorded external ID, makes its links count as disconnected.
- **Cost:** none.
- **Test:** `TestLinkOfADeletedAccountIsReinstatedWithItsPerson`.
