# Idle connections to the peer port kept the voters from reconnecting

Found by a model that tested the core before version 0.6.0.

**Symptom.** With 1,500 idle connections to each peer port, no revoke succeeded after a partition had ended.

**Cause.** The listener had 512 handshake slots, each held for 3 s, and evicted none. A peer waited in the listen backlog for longer than its own timeout of 3 s.

**Fix.** When the slots are full, a new connection evicts the oldest one that has sent no ClientHello within 200 ms. If connections with a ClientHello have most slots, it evicts the oldest after 600 ms.
The listener thus accepts about 2,500 idle connections a second, or 850 that stall later. The minimum ages keep a flood from evicting a peer before it can answer.

**Cost.** None while a slot is free. About 7,000 idle connections, or 2,500 that stall later, still exceed a peer's timeout, so the port belongs behind a firewall.

**Test.** `TestPeerConnectsDespiteStalledConnections`.
