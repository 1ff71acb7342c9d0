# The SDK accepted a replaced machine's key for minutes

- **Found by:** a model that reviewed the known issues of version 0.5.0.
- **Symptom:** after `node replace`, the SDK and the agent accepted decisions under the old server key for up to 90 s, and for up to 3 minutes without discovery.
- **Cause:** a client learned of retirements only from a status, which it fetches about once a minute.
- **Fix:** a replica adds the signed retirements to the first response of each check stream, and to the first after each change. A spare standby gets a heartbeat every 10 s, and the client closes distrusted connections within another second.
  Fetching a status when the digest changes was rejected, because every client of a fleet would make a handshake within seconds of each change of a node.
- **Failed attempt:** a pointer to the trust record in the replica's view crashed the check process, which reads that view from shared memory. The shared page now has the encoded retirements, up to the latest 32 KiB.
- **Test:** `TestStandbyStreamRetiresAReplacedMachine`, `TestStreamSendsTheRetirementsOnceForEachDigest` and `TestClientsRefuseTheServerKeyOfAMachineThatWasReplacedWithoutAQuorum`.
- **Cost:** a new field of `CheckStreamResponse`, and about 200 bytes for each retirement on each new stream. A client that [reaches no other node](cases-with-equal-inputs.md) still learns nothing.
