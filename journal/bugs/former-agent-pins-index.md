# A replica that had fed an agent kept two check indexes

An independent model tester of the check path found it.

- **Symptom.** After the agent had left and the replica had installed an image, both stayed mapped.
- **Cause.** The publisher's last offer held the old state machine.
- **Fix.** The offer is cleared with the last agent.
- **Test.** `TestPublisherWithoutAgentsKeepsNoOffer`.
