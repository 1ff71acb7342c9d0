# A group that another owner deleted blocked a whole file

Found by a model that tested the fixes for version 0.6.0.

- **Symptom.** After another file or SCIM deleted a group that an unchanged item names, every `apply` failed and wrote nothing. Removed subjects kept their access, and a deny rule that excepted the group expired before its grants.
- **Cause.** The item was planned as a creation or a put, and its failure in the trial stopped all writes.
- **Fix.** A grant, a membership or a disabled condition that names a deleted group is withheld, and the rest is applied. A deny rule is put without the deleted exception. The run exits with 2.
- **Test.** `TestDeletedGroupOfAnotherOwnerDoesNotBlockAFile`
