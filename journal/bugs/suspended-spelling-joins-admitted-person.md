# A person that gained a suspended name in another letter case kept its access

- **Found by:** a model that tested the [fix for the exact name](suspended-name-joins-admitted-person.md), before its release.
- **Symptom:** an admin suspended `admin@`, and SCIM gave Alice a second user `Admin@`. That user was suspended, and `alice@` was still allowed.
- **Cause:** `joinsSuspendedName` tested only the exact subject.
- **Fix:** it tests the same letter cases from which the user inherits a suspension.
- **Cost:** one more read when SCIM creates or renames a user.
- **Test:** `TestSecondUserUnderASuspendedNameSuspendsItsPerson`.
