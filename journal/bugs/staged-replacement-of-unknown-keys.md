# A replacement without a quorum was dropped if the running nodes had missed new keys

Found by an independent model tester of the recovery fixes.

- **Symptom.** `node replace` succeeded. When the other voters returned, the replaced machine was a voter again, and the new one was refused.
- **Cause.** A replacement names the key that it replaces, and took it from the running nodes, which had missed a `retire-keys` or a replacement. The command also wrote their outdated list into `template.json`.
- **Fix.** It also signs a replacement of the keys in the template, and of those that earlier attempts took out of it (`replaced-keys.json`). The nodes spread them all. Only the replaced node changes in the template.
- **Cost.** One more request for each key.
- **Remains.** If the deployment directory is a copy that has missed the change too, nothing in reach knows the key (`TestKnownIssueReplacementOfAnUnknownKeyIsDropped`). A replacement by name would also undo a later one, because no log orders the two.
- **Not built.** The cluster could store when each node last changed, and let a signed replacement by name apply to any entry from before its signature. That needs a new stored field, a new signed request and a trusted time without a quorum.
- **Test.** `TestStagedReplacementIsCommitted`, `TestStagedReplacementCoversTheKeysThatOnlyTheTemplateHas`.

Version 0.5.0 reports such a replacement as pending, and then as rejected: see [the trust record](../decisions/trust-record.md).
