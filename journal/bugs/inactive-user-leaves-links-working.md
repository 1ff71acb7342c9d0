# An inactive user that took a linked name left the linked certificate working

- **Found by:** a model that tested version 0.6.0 with random SCIM histories, before its release.
- **Symptom:** an admin linked a sign-in and a certificate. SCIM then created an inactive user under that sign-in, or renamed one to it. The sign-in was suspended, and the certificate kept its access.
- **Cause:** only the deactivation of an active user offboarded linked subjects, and only those that its person had before the write.
- **Fix:** from format 6, an inactive user also offboards the linked subjects that its person gains with the name, unless that person has another active user. No confirmation follows the first activation of a user that was created inactive, so its entry lists those subjects, and that activation reinstates them.
- **Cost:** the certificate of a person whose user is created ahead of the start date loses its grants, as the sign-in always has. The upgrade does not suspend the links of a user that was created inactive before format 6.
- **Tests:** `TestUserCreatedInactiveSuspendsItsLinksUntilItsActivation`, `TestInactiveUserRenamedToALinkedNameOffboardsItsLinks`, `TestFirstActivationKeepsOtherSuspensionsOfLinks`.
