# `PAMServiceName` in a `Match` block passed the SSH recipe's guard

Found by an independent model tester of the connectors.

- **Symptom.** With OpenSSH 10.0, an account without access logged in.
- **Cause.** `sshd -T` evaluates no `Match` block.
- **Fix.** The wrapper searches every file that `sshd` reads, and refuses the connection for any other service name.
- **Cost.** One more `sshd -T` for each connection.
- **Test.** `TestSSHRefusesAnotherPAMServiceInAMatchBlock`. It runs OpenSSH 9.2, which lacks the setting, behind a wrapper. The fix has not run with 9.8 or later.
