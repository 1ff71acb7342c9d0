# Overlapping handshakes kept starved replicas apart after a partition

An independent model tester saw service return 23 s late on starved cores.

- **Symptom.** A dev cluster shared two cores with five busy loops. After a partition of 6 s healed, no check succeeded for 39 s, until the loops ended.
- **Cause.** Each channel started a TLS handshake every 150 ms, up to 20 at once, and they made each other time out.
- **Fix.** While a host has accepted an attempt, the next waits for 750 ms. Attempts that get no TCP connection keep their interval, so a plain back-off's delay after each partition is avoided.
  The same cluster then served after 4.0, 1.2 and 1.5 s. With seven loops it still did not recover.
- **Cost.** If a partition begins during a handshake and lasts under 750 ms, the channel can return up to 600 ms later.
- **Test.** `TestSlowHandshakeIsNotRepeatedAtEachDialInterval`.
