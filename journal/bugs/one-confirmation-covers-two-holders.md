# `--returning` for an employee under a leaver's linked sign-in restores the leaver's rights

- **Found by:** a model that tested the fixes of people in version 0.6.0. One of those fixes had caused the part about the certificate.
- **Symptom:** SCIM reactivated an employee and renamed it to a leaver's linked sign-in, in one write or two. `person confirm --returning` reinstated the leaver's certificate, and restored the roles of that sign-in.
- **Cause:** one activation stands for two questions: whether the entry has the same holder, and whether the subject has.
- **Fix, in part:** such a write makes the person undecided (`hasSeveralEarlierHolders`), so no confirmation or reinstatement passes from one subject to another. The certificate stays suspended.
- **Still open:** `--returning` restores the dormant rights of both names, and both holders stay one person. After `--new-hire`, the employee's former name and links stay with the leaver.
  A full fix needs two activations from one write. It was not built, because activations and their dormant rights are identified by the write's log index.
- **Cost:** an admin must reinstate the employee's own linked subjects one by one, with `--override-offboarding`.
- **Tests:** `TestReturnUnderAnOffboardedLinkKeepsTheLeaversLinksSuspended`, and the expected failure `TestKnownIssueReturnUnderAnOffboardedLinkRestoresTheLeaversRoles`.
