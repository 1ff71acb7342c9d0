# A user's other spelling escaped the rules of suspension and reuse

- **Found by:** an independent model tester of the [fix for letter case](offboarding-misses-letter-case.md).
- **Symptom:** with tokens in another letter case than `userName`, a leaver's approval and entitlements still counted, and it could get grants. A reuse or a replay admitted its token again, and a rename
  escaped an admin's suspension. A former spelling's suspension also refused an active user.
- **Cause:** that fix covered only authentication and existing grants.
- **Fix:** every rule that asks for a suspension sees the offboarding. A reuse is recorded for all spellings, searches the entitlements for them, and lifts SCIM's own suspensions of them, as does a rename of only the case.
  An admin's suspension of any spelling follows the person. The replay's entry for a lost leaver has a name that ignores case.
- **Cost:** after the first offboarding or reuse, authentication lowercases each caller's subject.
- **Failed attempt:** the replay first deleted a lost user that was only deactivated, and so its roles. It now creates that entry as inactive, after deleting any namesake. The same tester found four more paths without the rule.
- **Tests:** `internal/state/writes/provisioning/token_spelling_test.go`, `TestReplayRefusesEverySpellingOfALostLeaver`.
