# Two clients sent the same refresh token

Found by an independent model tester of the clients and connectors.

- **Symptom.** Two clients shared one `oauth2` source, and a provider that detects reuse ended their sign-in.
- **Cause.** A regression: to replace an ID token that ends before its access token, the SDK unwraps the source's cache, and with it its mutex. Rounding made it do so in ordinary refreshes too.
- **Fix.** It unwraps only if the ID token ends over 5 s earlier, and the clients of one source share a refresh. In that case the program's own use of the source can still coincide, because the package offers no refresh under its mutex.
- **Cost.** None.
- **Test.** `TestClientsThatShareATokenSourceRefreshItOnce`
