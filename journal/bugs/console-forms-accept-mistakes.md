# Forms accepted mistakes, or did other things than they said

Found by an independent model tester of the console.

- **Symptom.** `read write` became one action, and `15ms` an expired grant. A blank justification copied the earlier one, and U+202E reversed one. Canceling an extension that had just been approved ended the whole access. An unsent form returned to whoever signed in next. An extension lost the break-glass badge, a second approval's comment vanished, and a scoped issuer could not open its own group.
- **Cause.** The forms passed on whatever the API accepts, and did not carry what they had shown, or to whom.
- **Fix.** A name with a space needs a second submission, and a duration under 1 s or a blank justification is refused. Direction controls are escaped. Forms carry their author, and the cancellation its state. An approval between that form's read and its write still ends the access, which the form says.
- **Cost.** One more click for a name that has a space.
- **Test.** `TestNamesWithSpacesNeedAConfirmation`, `TestFormsRefuseADurationBelowOneSecond`, `TestExtensionRefusesABlankJustification`, `TestJustificationCannotChangeTheTextDirection`, `TestCancellationOfAnExtensionSparesAccessThatWasExtendedMeanwhile`, `TestUnsentFormReturnsOnlyToItsAuthor`, `TestExtensionKeepsTheBreakGlassBadge`, `TestSecondApprovalSaysThatItsCommentIsNotRecorded`, `TestScopedIssuerOpensThePageOfItsOwnGroup`
