# The upgrade suspended the link of a user whom an admin had reinstated

- **Found by** a model that tested the migration to format 6. No release had the bug.
- **Symptom.** SCIM renamed and deactivated a user. An admin reinstated the user and linked a certificate. The migration suspended the certificate's subject and revoked its grants.
- **Cause.** The former name's suspension led to `offboardLinks`, which asked only whether a user of the person was active.
- **Fix.** An inactive user that an admin has reinstated counts too.
- **Test.** `TestRepairExtendsTheSuspensionsThatFormat5Missed`, "link after a reinstatement of a renamed and deactivated user".
