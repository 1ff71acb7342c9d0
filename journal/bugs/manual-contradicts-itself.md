# The manual contradicted itself in fifteen places

Found by an independent model that listed every promise.

The pages had grown apart. Where the stronger statement can hold, the system was fixed. Elsewhere the stronger sentence was never true, and now says what the other page said.

| Stronger statement | Resolution |
|---|---|
| A batch runs in order | [Fixed](batch-reorders-writes.md), also [when it is sent twice](repeated-batch-reorders-writes.md). |
| A former user's credentials stay refused | [Fixed](former-user-credentials.md). |
| Only auditors see why a subject was removed | [Fixed](subject-reads-offboarding-reason.md). |
| Three restored data directories give no wrong answer | [Fixed](recent-snapshots.md) under the default settings. |
| Revocations never wait behind grants | [Fixed](low-resources-refuse-revocations.md) for refusals. One log cannot order a revoke before entries that it already has. |
| No site ever allows a revoked grant | The README names its known issues beside that claim. |
| Any number of wall clocks may be wrong | It cannot hold while a witness signs its machine's clock: five wrong clocks leave no source of time. |
| A faulty node always returns by itself | It cannot hold beyond two faulty nodes, because three reboots look like three restores. |
| The floor never decreases | It holds within the fault model. Lowering it repairs a fault outside the model. |
| A bulk load costs no lease | The measurement had 3 s without one. The changelog was wrong. |
| A racing check waits for one one-way delay | A linearizable check must wait as long as the write that it races. |
| Every membership expires | The provider ends SCIM's. An expiry would refuse valid members. |
| Only admins create and delete groups | The API's comment omitted provisioners, which SCIM needs. |
| Every audit record has signed time | Revocations must work without a clock. |
| The whole API has a JSON form | A backup is a binary stream. |
