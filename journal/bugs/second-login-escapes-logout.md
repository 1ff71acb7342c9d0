# A second login hid the first from logout

An independent model tester of the server's fixes found it.

- **Symptom.** After `login`, `login` and `logout`, the first tokens still worked.
- **Cause.** `login` overwrote the stored record.
- **Fix.** The record keeps the last 16 that it replaced, and `logout` revokes them too. If the CA file changed between two logins, the earlier ID token is not sent, and lasts until its expiry.
- **Cost.** A release that does not know the new field may ask for another `login`.
- **Test.** `TestSignOutAlsoRevokesAReplacedSignIn`.
