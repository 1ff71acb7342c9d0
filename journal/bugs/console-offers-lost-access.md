# Extend, Repeat and Approve offered lost access

Found by a model that tested the console of version 0.5.0.

- **Symptom.** The first two always failed after an entitlement or its set had lost a part. An approver saw an action that was not granted, and a linked subject of the requester got an Approve button.
- **Cause.** The pages showed the request as it was made.
- **Fix.** A read of a pending request has only the actions that an approval would grant. Repeat offers what remains, and Extend names the loss and links to a new request. Approve appears only for a request that waits for the caller.
- **Cost.** `GetRequest` and `ListRequests` can return fewer actions for a pending request.
- **Test.** `TestApprovalFormOmitsARemovedAction`, `TestFollowUpFormsOfferOnlyWhatRemains`, `TestRepetitionOffersTheRemainingPartsOfABundle`, `TestRequestPageOffersNoApprovalToALinkedSubject`
