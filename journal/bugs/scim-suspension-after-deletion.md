# A suspension after the deletion did not follow the user

Found by an independent model tester of the connectors.

- **Symptom.** The same `externalId` under another `userName` could sign in.
- **Cause.** The deletion recorded the ID only if the admin's suspension already existed.
- **Fix.** From format 4, the subject remembers its deleted user's ID until it is reused, and a suspension records it.
- **Test.** `TestSuspensionAfterADeletionFollowsTheUser`

The tester's script passes with `--allow-unknown` in its set-up, which [the command now needs](misspelled-subject-exits-zero.md) for that subject.
