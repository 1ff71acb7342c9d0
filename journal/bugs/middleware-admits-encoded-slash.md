# The middleware admitted encoded slashes

Found by an independent model tester of the clients.

- **Symptom.** A path with `%2F` and a raw byte such as `{` was checked with a real slash. A raw `#` passed too.
- **Cause.** `URL.EscapedPath` discards a raw path that is not fully escaped.
- **Fix.** The mapping uses the raw path whenever it decodes to the request's path.
- **Test.** `TestAmbiguousPathIsRefusedWhateverItsOtherBytes`
