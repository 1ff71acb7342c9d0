# The console showed texts that were not meant for it

Found by a model that tested the console of version 0.5.0.

- **Symptom.** A failed sign-in showed the error of the OAuth library, and a finding said "Run this command again".
- **Cause.** Both were passed through.
- **Fix.** The sign-in page names the cause and the next step. The findings suit a page too.
- **Test.** `TestProviderFailuresAreSentences`
