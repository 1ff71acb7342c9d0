// Package freshness defines the proof that a state is current, and which decisions that proof makes final.
// It is separate from package check because programs that answer locally link it, and must not link the state machine.
package freshness

import (
	"sync/atomic"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/index"
)

// ProofKind says why a state is known to be current.
type ProofKind uint8

// The values of ProofKind.
const (
	NoProof ProofKind = iota
	// Lease means that a quorum of voters still honored the replica's leases after the call had arrived.
	Lease
	// QuorumRound means that a quorum of voters has answered a round that was sent after the call had arrived.
	QuorumRound
	// Sublease means that an agent's parent was still withholding its next report after the call had arrived.
	Sublease
	// Confirmation means that the replica and confirmer_count others of its site each held a lease after the call had arrived.
	Confirmation

	// ProofKindCount is the number of kinds.
	ProofKindCount
)

// Counts holds the number of decided checks for each ProofKind.
type Counts [ProofKindCount]atomic.Uint64

// Proof is what a call may assume about the state and the time. The zero value proves nothing.
type Proof struct {
	Kind ProofKind
	// Horizon.Index is applied, and is at least every index that was released when the call arrived.
	Horizon model.Horizon
	// ReleasedIndex is known to be released. It is at most Horizon.Index.
	ReleasedIndex uint64
	// MaxFinalExpiry is the latest expiry that no renewal after ReleasedIndex can extend.
	MaxFinalExpiry model.Time
	// Interval contains true time.
	Interval model.Interval
}

// Obstacle is the reason why a decision under a Proof may not be answered yet.
type Obstacle uint8

// The values of Obstacle.
const (
	NoObstacle Obstacle = iota
	// OverBudget means that the lookup was abandoned.
	OverBudget
	// PossibleRenewal means that the decision is a denial which a delayed renewal could still reverse.
	PossibleRenewal
	// UnreleasedWrite means that the decision depends on a write that another replica may not see yet.
	UnreleasedWrite
)

// FindObstacle judges decision, which is the result of looking up query at p.Horizon and p.Interval.
func (p *Proof) FindObstacle(checkIndex *index.Reader, query model.Query, decision *model.Decision, budget *index.Budget) Obstacle {
	switch {
	case index.IsOverBudget(*decision):
		return OverBudget
	case checkIndex.MayBeRenewed(query, decision, p.Horizon, p.Interval, p.MaxFinalExpiry, budget):
		return PossibleRenewal
	case decision.ChangedIndex > p.ReleasedIndex:
		return UnreleasedWrite
	default:
		return NoObstacle
	}
}
