# An upgrade step broke reinstatements until the last node was upgraded

Found by a model that tested the upgrade to version 0.6.0.

- **Symptom.** A script with `reinstate-subject --override-offboarding` failed on nodes of version 0.5.0, and on upgraded nodes in format 5.
- **Cause.** The manual listed that flag under "Before the first node", but only format 6 accepts it.
- **Fix.** The step follows the last node. Between the change of the format and that step, such a script gets a refusal that names the flag.
- **Test.** None, because only the manual changed.
