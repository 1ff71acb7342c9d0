# A former user's token or certificate acted as the name's new user

Found by a model that read the manual, the journal and the tests.

- **Symptom.** After a reuse, the former user had the new one's admin role by token and by certificate.
- **Cause.** The rule skipped tokens, and spared each certificate that started in the last 61 minutes.
- **Fix.** From format 4, a reuse refuses whatever was issued over a second before it. That time is a token's `iat`, an external certificate's start, or the start of the cluster's own certificate plus its backdating.
- **Cost.** A credential from a clock that is behind, or a backdated external certificate, must be issued again a little later.
- **Test.** `TestReuseRefusesEveryCredentialThatWasIssuedBeforeIt`
