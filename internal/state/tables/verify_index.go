package tables

import (
	"fmt"
	"runtime"
	"sync"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/index"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/kv"
)

// VerifyCheckIndex returns an error if target differs from store, whose summary is given.
func VerifyCheckIndex(store kv.Store, summary *Summary, target *index.Index) error {
	revokedSequences := map[string]uint64{}
	newVerifier := func() indexVerifier {
		return indexVerifier{loader{newView(store, nil, summary)}, target.NewVerifier(), revokedSequences}
	}
	total := newVerifier()
	total.loadGlobalState(total)

	ranges := make(chan loadRange)
	workers := make([]indexVerifier, min(runtime.GOMAXPROCS(0), maxLoaderCount))
	var group sync.WaitGroup
	for number := range workers {
		workers[number] = newVerifier()
		group.Go(func() {
			for r := range ranges {
				workers[number].scanRecords(r.lower, r.upper, workers[number].verifyRecord)
			}
		})
	}
	var extraCount int
	group.Go(func() { extraCount = total.CountLiveRecords(model.GetReclaimTime(summary.Floor)) })
	lower := []byte{keyspace.PrefixGrant}
	total.splitGrants(store, func(upper []byte) {
		ranges <- loadRange{lower: lower, upper: upper}
		lower = upper
	})
	close(ranges)
	group.Wait()
	for _, worker := range workers {
		total.SetError(worker.err)
		extraCount -= worker.LiveCount
	}
	if extraCount != 0 {
		total.SetError(fmt.Errorf("the check index has %d grants that the state lacks", extraCount))
	}
	return total.err
}

// indexVerifier is an indexWriter that compares instead of writing.
type indexVerifier struct {
	loader
	*index.Verifier
	// revokedSequences has, by subject, the highest sequence that a revocation of the subject covers.
	revokedSequences map[string]uint64
}

func (v indexVerifier) verifyRecord(record *model.Record) bool {
	if !v.MatchRecord(record, record.ID.GetSequence() <= v.revokedSequences[record.Subject]) {
		v.SetError(fmt.Errorf("the check index differs from the state in grant %v", record.ID))
	}
	return v.err == nil
}

func (v indexVerifier) RevokeSubject(subject string, _ uint64, through model.ID) {
	v.revokedSequences[subject] = max(v.revokedSequences[subject], through.GetSequence())
}

func (v indexVerifier) SetSuspension(through model.ID, _ uint64) {
	if !v.MatchSuspension(through) {
		v.SetError(fmt.Errorf("the check index differs from the state, which suspends the grants up to %v", through))
	}
}

func (v indexVerifier) PutActionSet(set model.ActionSet) {
	if !v.MatchActionSet(set) {
		v.SetError(fmt.Errorf("the check index differs from the state in action set %q", set.Name))
	}
}
