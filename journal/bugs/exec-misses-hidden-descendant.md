# `exec` missed a descendant that `/proc` hides

Found by an independent model tester of the clients.

- **Symptom.** Under `hidepid`, a process that was not dumpable worked on without a limit.
- **Cause.** Descendants were found only in `/proc`.
- **Fix.** If the tree is not empty after about 0.1 s, the supervisor asks `waitid` about each process ID, and kills its children.
- **Cost.** One system call for each process ID, when the tree does not end.
- **Test.** `TestDescendantThatProcHidesEndsWithTheContext`
