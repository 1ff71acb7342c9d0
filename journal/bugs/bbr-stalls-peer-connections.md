# BBR stalled the connections between distant replicas

Found on [separate machines](../measurements/global-on-separate-machines.md#congestion-control-and-pacer).

**Symptom.** At 10,000 writes/s between continents, replicas lost their leases and revokes took over a second. At any load, the farthest voters lost their leader for a moment every 10 to 25 s.

**Cause.** The machines' kernel uses BBR. About every 10 s, BBR limits a connection to four packets in flight for at least 200 ms, to measure the round trip. It first waits until
the packets in flight have drained. A message of a replica is usually one packet, so the connection then carries four messages in a round trip. `ss` showed a window of 4 with 3 MB unsent.
Twelve replicas have over a hundred such connections. The delay proxy cannot show this, because each of its TCP connections has the round trip of loopback.

**Fix.** A peer socket that would use BBR selects CUBIC, which is Linux's usual default. If the kernel does not allow that to the process, it selects Reno, which is always allowed. Any other choice of the operator stays.

**Cost.** CUBIC and Reno reduce their window after each lost packet, so they carry less than BBR on a long path that loses packets at random. Reno recovers slowest, and at 10,000 writes/s
it did no better than BBR. Packets of 1,500 bytes were not measured. The connections of clients keep the machine's default.

**Test.** `TestOnlyBBRIsReplaced` and `TestNeitherEndOfAConnectionUsesBBR`.
