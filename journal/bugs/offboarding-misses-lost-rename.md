# After a lost rename, an offboarding left the user's access

- **Found by:** an independent model tester of the replay.
- **Symptom:** `jdoe` was renamed to `jsmith` after the backup, and left during the outage. The deletion succeeded, but the certificate and grant of `jsmith` stayed valid.
- **Cause:** the replay deactivated the entry under its old subject, and nothing tied the new one to it.
- **Fix:** in format 4, the replay also gives the inactive entry its last subject. Formats 2 and 3 behave as before.
- **Failed attempt:** deleting the entry and creating it as active. It inherited the repeated suspension anyway, and lost its assignments.
- **Remains:** if the lost history gave the former name to another user, the replay deletes the entry, so the offboarding gets 404. Creating it again under its ID fixed that,
  but the cluster then takes the entry for the former name's last user, which hides a reuse. `TestReplayRepeatsAReuseDuringAnAdminsSuspension` failed.
- **Cost:** the user is refused from the replay until its reinstatement, instead of from the push.
- **Tests:** `TestOffboardingAfterALostRenameSuspendsTheLastSubject`, `TestPushAfterALostRenameReusesTheLastSubjectOnlyForAnotherPerson`; `TestKnownIssueOffboardingInFormat3MissesALostRename` and `TestKnownIssueOffboardingMissesALostRenameIfTheFormerNameWasReused` are expected to fail.
