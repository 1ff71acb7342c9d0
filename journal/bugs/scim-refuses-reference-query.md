# SCIM answered Entra ID's reference query with 400

Found by an independent model tester of other products' public bug reports.

- **Symptom.** `id eq "U" and manager eq "M"` was refused.
- **Cause.** The filter knew only stored attributes.
- **Fix.** A comparison of `manager` matches nothing.
- **Test.** `TestReferenceQueryMatchesNothing`
