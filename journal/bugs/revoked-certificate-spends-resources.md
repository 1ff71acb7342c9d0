# A revoked certificate spent its subject's memory, and wrote to the log

An independent model tester of the check path found it.

- **Symptom.** Unfinished calls with a revoked certificate made the revokes of that subject's new certificate fail with `OVERLOADED` at every replica. Its batches also grew the other replicas' disks by 69 MiB in 6 s.
- **Cause.** A call was admitted by its subject, and a write was authenticated only by apply.
- **Fix.** A revoked or expired credential, or a former user's certificate, is refused before a request is read or a stream starts. The read that confirms the refusal is charged to one shared account.
  Every write is authenticated before it is proposed, which also covers a suspended admin. Such a batch now fails as a whole, not in each result.
- **Cost.** A batch with a refused credential fails as a whole.
- **Test.** `TestRefusedCredentialSpendsNeitherMemoryNorTheLog`, `TestExpiredCertificateSpendsNoMemory`.
