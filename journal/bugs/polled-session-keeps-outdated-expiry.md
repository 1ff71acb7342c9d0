# A session with a late stream kept an outdated expiry

- **Found by:** a model that tested the fixes for version 0.6.0.
- **Symptom:** after the revoke of a longer grant, a command ran up to 0.5 s beyond the expiry of its last one. After a renewal, a session still ended at the old expiry.
- **Cause:** only the stream could change the expiry of a session that it had evaluated, even while it was late.
- **Fix:** a newer check or explanation replaces the expiry. The session is then registered again under a new ID, because a stream sends only changes.
- **Test:** `TestSessionFollowsAChangeOfItsExpiryWhileItsStreamIsLate` and `TestSessionThatAPollHasChangedIsRegisteredAgain`.
