package lease

import (
	"maps"

	"polaris.example/grantd/internal/protocol/membership"
)

// Release derives the released index from the grantors' promises and the holders' reports,
// which takes one hop. A grantor's own cleared index takes two, but needs no link from the holders.
type Release struct {
	// promises and clearedIndexes are by Raft ID.
	promises       map[uint64]Promise
	clearedIndexes membership.Values
	endorsements   membership.Endorsements
	// reportedIndexes is by incarnation, and holds only indexes above releasedIndex.
	reportedIndexes map[uint64]uint64
	releasedIndex   uint64
	// learnedIndex is the highest index that another replica knew to be released.
	learnedIndex uint64
}

// NewRelease returns a Release that knows of no released index.
func NewRelease() *Release {
	return &Release{
		promises: map[uint64]Promise{}, clearedIndexes: membership.Values{}, endorsements: membership.Endorsements{},
		reportedIndexes: map[uint64]uint64{},
	}
}

// GetClearedIndexes returns what each voter has cleared, as of the last AdvanceReleased.
func (r *Release) GetClearedIndexes() membership.Values { return r.clearedIndexes }

// ObserveGrantor records a promise and the cleared index of the voter with raftID. Both stay true, so their order is irrelevant.
func (r *Release) ObserveGrantor(raftID uint64, promise Promise, clearedIndex uint64) {
	if promise.Index > 0 || clearedIndex > 0 {
		r.promises[raftID] = promise
		r.endorsements.RaiseValue(r.clearedIndexes, raftID, clearedIndex, promise.Endorsement)
	}
}

// ObserveReport records a holder's report. It returns the first unreleased index that the report adds, or 0.
func (r *Release) ObserveReport(incarnation, index uint64) (firstIndex uint64) {
	previous := max(r.reportedIndexes[incarnation], r.releasedIndex)
	if index <= previous {
		return 0
	}
	r.reportedIndexes[incarnation] = index
	return previous + 1
}

// ObserveReleased records that AdvanceReleased has returned index at another replica.
func (r *Release) ObserveReleased(index uint64) { r.learnedIndex = max(r.learnedIndex, index) }

// AdvanceReleased returns the highest index known to be released. quorum is the
// membership as of appliedIndex; it says nothing about later entries, so the
// result is at most appliedIndex.
func (r *Release) AdvanceReleased(quorum membership.Quorum, appliedIndex uint64) uint64 {
	for raftID, promise := range r.promises {
		index := promise.Index
		for _, incarnation := range promise.Incarnations {
			index = min(index, r.reportedIndexes[incarnation])
		}
		r.endorsements.RaiseValue(r.clearedIndexes, raftID, index, promise.Endorsement)
	}
	clearedIndex := quorum.GetEndorsedValue(r.clearedIndexes, r.endorsements)
	if index := min(max(r.learnedIndex, clearedIndex), appliedIndex); index > r.releasedIndex {
		r.releasedIndex = index
		maps.DeleteFunc(r.reportedIndexes, func(_, reportedIndex uint64) bool { return reportedIndex <= index })
		maps.DeleteFunc(r.promises, func(_ uint64, promise Promise) bool { return promise.Index <= index })
	}
	return r.releasedIndex
}
