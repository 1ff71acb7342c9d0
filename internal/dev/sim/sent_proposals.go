package sim

import (
	"errors"

	"polaris.example/grantd/internal/wire"
)

// sentProposals has the last proposal of each sender and recipient. The real transport measures a message when it is queued,
// and encodes it later, so a message must not change after it was sent.
type sentProposals map[[2]string]sentProposal

// sentProposal has the size of proposal at the time of sending.
type sentProposal struct {
	proposal *wire.Proposal
	size     int
}

func (s *sentProposals) recordProposal(from, to string, envelope *wire.Envelope) {
	if proposal := envelope.GetProposal(); proposal != nil {
		if *s == nil {
			*s = sentProposals{}
		}
		(*s)[[2]string{from, to}] = sentProposal{proposal, proposal.SizeVT()}
	}
}

func (s *sentProposals) verifySizes() error {
	for _, sent := range *s {
		if sent.proposal.SizeVT() != sent.size {
			return errors.New("a proposal has changed after it was sent")
		}
	}
	return nil
}
