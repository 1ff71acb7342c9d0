// Package divergence finds a replica that has derived other outcomes from the same log, because its store or its check index is damaged.
//
// A replica counts as damaged only if a quorum of the voters agree with each other, so no bug can make every replica give up its disk.
// Without such a quorum the voters are split. Any of them may then be wrong, so they refuse all calls (split.go).
package divergence

import (
	"slices"

	"polaris.example/grantd/internal/protocol/membership"
)

// windowSize is the number of recent log indexes at which digests are compared.
const windowSize = 256

// Digest describes an applied state. One without an OutcomeHash is ignored.
type Digest struct{ Index, LogHash, OutcomeHash uint64 }

type report struct {
	raftID uint64
	Digest
}

// Detector compares the digests of one member with those of its peers.
type Detector struct {
	// RaftID is that of the member.
	RaftID      uint64
	hasDiverged bool
	comparisons
	// Each element has the reports for one index, by the remainder of that index.
	window [windowSize][]report
}

// ObserveDigest records the digest of raftID, which may be the member itself. It returns true once, when the member has diverged.
func (d *Detector) ObserveDigest(raftID uint64, digest Digest, quorum membership.Quorum) bool {
	reports, added := d.window[digest.Index%windowSize], report{raftID, digest}
	if len(reports) > 0 && reports[0].Index < digest.Index {
		reports = reports[:0]
	}
	isOutdated := len(reports) > 0 && reports[0].Index > digest.Index
	if d.hasDiverged || digest.OutcomeHash == 0 || isOutdated || slices.Contains(reports, added) {
		return false
	}
	reports = append(reports, added)
	d.window[digest.Index%windowSize] = reports
	if position := slices.IndexFunc(reports, func(r report) bool { return r.raftID == d.RaftID }); position >= 0 {
		local := reports[position]
		for _, other := range reports {
			if raftID == d.RaftID || other == added {
				d.compareReport(local.Digest, other)
			}
		}
		d.hasDiverged = slices.ContainsFunc(reports, func(other report) bool {
			// Another log is a fork, in which no majority is known to be right.
			return other.LogHash == local.LogHash && other.OutcomeHash != local.OutcomeHash && hasMajority(reports, other.Digest, quorum)
		})
	}
	return d.hasDiverged
}

// MayHaveDiverged reports whether the member has diverged or is split, and so must neither answer nor confirm another replica.
func (d *Detector) MayHaveDiverged() bool { return d.hasDiverged || d.IsSplit() }

func hasMajority(reports []report, digest Digest, quorum membership.Quorum) bool {
	votes := membership.Values{}
	for _, r := range reports {
		if r.Digest == digest {
			votes[r.raftID] = 1
		}
	}
	return quorum.GetMajorityValue(votes) == 1
}
