# An abstract socket ended the agent with a `chmod` error

Found by an independent model tester of other products' public bug reports.

- **Symptom.** `agent --http-listen @name.sock` failed without naming the cause.
- **Cause.** Go binds such a name without a file.
- **Fix.** The address is refused, because it would have no permissions.
- **Cost.** None; that address never worked.
- **Test.** `TestAddressMustBeLocal`
