package sim

import "polaris.example/grantd/internal/wire"

// sentProposal is the last proposal that a node has sent to another, with its size at that time.
type sentProposal struct {
	proposal *wire.Proposal
	size     int
}

// recordSentProposal keeps the proposal of envelope, if any. The real transport measures a message when it is queued, and encodes it later.
func (c *cluster) recordSentProposal(from, to string, envelope *wire.Envelope) {
	if proposal := envelope.GetProposal(); proposal != nil {
		if c.sentProposals == nil {
			c.sentProposals = map[[2]string]sentProposal{}
		}
		c.sentProposals[[2]string{from, to}] = sentProposal{proposal, proposal.SizeVT()}
	}
}

func (c *cluster) verifySentProposals() {
	for _, sent := range c.sentProposals {
		if sent.proposal.SizeVT() != sent.size {
			c.recordFailure("a proposal has changed after it was sent")
			return
		}
	}
}
