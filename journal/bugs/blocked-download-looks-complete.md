# A blocked HTTP/1.0 download that was cut off looked complete

Found by an independent model tester of the clients' fixes.

- **Symptom.** curl exited with 0 after 19 of 67 MB.
- **Cause.** The write deadline made net/http close the connection normally.
- **Fix.** HTTP/1.0 gets no write deadline. Writes are checked every 256 KiB, and the connection is then reset.
- **Cost.** Such a handler stays blocked until its user reads, or the server's own timeout ends.
- **Test.** `TestRevokeResetsABlockedHTTP10Download`
