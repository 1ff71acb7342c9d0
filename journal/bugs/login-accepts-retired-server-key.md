# `login` took its identity provider from a replaced machine

Found by a model that tested the clients of version 0.6.0.

- **Symptom.** Other commands refused that machine's server key. `login` with the same directory accepted it, and opened the sign-in page that the machine named.
- **Cause.** It fetches the settings over HTTPS, with a TLS configuration of its own that had no retirements.
- **Fix.** That configuration refuses the keys that the directory's trust record and the user's store retire.
- **Test.** `TestClientsRefuseTheServerKeyOfAMachineThatWasReplacedWithoutAQuorum`
