# A void approval counted again

- **Found by:** independent model testers of the histories and of the model.
- **Symptom:** an approver was suspended and reinstated, or left and rejoined its group. The next approval granted the request.
- **Cause:** approvals were judged by the present state alone.
- **Fix:** from format 4, an approval stores its approver's count of reinstatements and its memberships. It is void once the count differs, or the approver was
  outside the group at some time. Queries omit it, so the approver sees the request again.
- **Cost:** one small key for each subject that was ever reinstated. An approval is also void if over two overlapping memberships were needed to cover the time
  since.
- **Tests:** `TestVoidApprovalNeverCountsAgain` and the two tests after it.
- **Review:** a new independent model tester found that a backdated `not_before` hid the gap, and that a move between two subgroups voided an approval.
  A membership now counts from its creation, and a removed path can be continued. `TestBackdatedMembershipDoesNotContinueAnApproval` and the next test show both.

The tester's script passes with `--allow-unknown` in its set-up, which [the command now needs](misspelled-subject-exits-zero.md) for that subject.
