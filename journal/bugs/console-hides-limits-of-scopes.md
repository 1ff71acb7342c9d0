# The console presented partial lists as complete

Found by a model that tested the console of version 0.5.0.

- **Symptom.** A scoped auditor read that the cluster has no deny rule, and that no grant matches although a wider one did. Trails, their CSV and inherited grants omitted grants to everyone or changes through groups without a word.
- **Cause.** The texts assumed that the caller reads everything, and predate grants to everyone.
- **Fix.** Each page and the CSV say what they omit. An audit search accepts the group `*`.
- **Cost.** Up to two more reads for a CSV.
- **Test.** `TestPagesAccountForPoliciesAndPeople`
