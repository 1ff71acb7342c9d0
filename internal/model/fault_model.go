package model

import pb "polaris.example/grantd/api/grantdv1"

const (
	// DefaultVoterCount is the number of voters of the smallest deployment.
	DefaultVoterCount = 5
	// MaxVoterCount is the only other number of voters that a deployment can have.
	MaxVoterCount = 6
	// MaxFaultyVoterCount is how many voters may be wrong at the same time without knowing it: their witnesses sign
	// a wrong time, their machines were frozen, or they resumed from memory images. It does not depend on the number of voters.
	MaxFaultyVoterCount = 2
	// MinAgreeingVoterCount is the smallest number of voters that always includes a correct one.
	MinAgreeingVoterCount = MaxFaultyVoterCount + 1
)

// FaultModel gives every threshold that depends on the number of voters:
//
//	Voters  Quorum  Overlap  Missing  Verified disks  Lost disks
//	5       3       1        2        3               2
//	6       4       2        2        3               3
//	4       3       2        1        2               2
//
// All replicas derive the same model, because the node list and the Raft membership are replicated.
type FaultModel struct {
	// VoterCount counts the voters of the node list, or those of one half of a Raft membership.
	VoterCount int
}

// NewFaultModel returns the model of the voters among nodes.
func NewFaultModel(nodes []*pb.Node) (faults FaultModel) {
	for _, node := range nodes {
		if node.Voter {
			faults.VoterCount++
		}
	}
	return faults
}

// GetQuorumSize returns how many voters elect a leader, commit an entry or grant a lease.
func (f FaultModel) GetQuorumSize() int { return f.VoterCount/2 + 1 }

// IsQuorum reports whether voterCount voters form a quorum.
func (f FaultModel) IsQuorum(voterCount int) bool { return voterCount >= f.GetQuorumSize() }

// GetMaxMissingCount returns how many voters may be down while the others serve. No site may have more voters than that.
func (f FaultModel) GetMaxMissingCount() int { return f.VoterCount - f.GetQuorumSize() }

// GetPeerCount returns the number of voters besides any one of them.
func (f FaultModel) GetPeerCount() int { return f.VoterCount - 1 }

// GetQuorumOverlap returns how many voters any two quorums share. If it is 1, a single voter that
// forgets an acknowledgement can undo a commit, so voters that may resume from a memory image need sync leases.
func (f FaultModel) GetQuorumOverlap() int { return 2*f.GetQuorumSize() - f.VoterCount }

// GetMinVerifiedDiskCount returns the smallest number of disks that includes a member of every quorum.
func (f FaultModel) GetMinVerifiedDiskCount() int { return f.GetMaxMissingCount() + 1 }
