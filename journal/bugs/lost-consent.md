# `accept-data-loss` succeeded without an effect

- **Found by:** independent model testers of restores and of operations.
- **Symptom:** the cluster kept waiting, and the repeated command failed on its own `recovery.key`.
- **Cause:** the consent is in one replica's memory. That replica restarted, or was a check replica, which no coordinator asks.
- **Fix:** the command waits for the cold start, and removes its certificate if the replica asks for another. A check replica refuses both consents.
- **Cost:** the command takes about a second longer.
- **Tests:** `TestRecoveryCertificateRemainsOnlyIfTheConsentTookEffect` and `TestCheckReplicaTakesNoConsent`.

The first version polled with the operator's certificate, which the quarantine refuses, and so always waited for its timeout.
