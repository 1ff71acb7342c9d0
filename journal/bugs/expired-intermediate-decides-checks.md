# The SDK trusted a server below an expired intermediate authority

An independent model tester of the server's fixes found it.

- **Symptom.** It took allows from a server that OpenSSL refuses.
- **Cause.** It read only the expiry of the leaf.
- **Fix.** The chain must also verify without the expired certificates that the server sent. An authority in the client's own CA file is still trusted after its expiry.
- **Cost.** A second verification for such a chain.
- **Test.** `TestServerNeedsAChainWithoutAnExpiredIntermediate`.
