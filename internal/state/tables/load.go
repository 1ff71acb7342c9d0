package tables

import (
	"bytes"
	"fmt"
	"runtime"
	"sync"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/feed"
	"polaris.example/grantd/internal/state/index"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/kv"
	"polaris.example/grantd/internal/wire"
)

const (
	// loadRangeSize is the stored size of the grants that one goroutine scans at a time.
	loadRangeSize = 512 << 10
	// maxLoadBatchBytes bounds a goroutine's memory if its range is larger than estimated.
	maxLoadBatchBytes = 4 << 20
	// maxLoaderCount goroutines scan faster than one can add to the index.
	maxLoaderCount = 8
	// recordsPerSlice take RecordCheckIndex well under a millisecond.
	recordsPerSlice = 256
)

// loader derives the Summary and the check index from the store.
type loader struct{ *View }

// LoadGrants adds the grants in store to target, an empty index. It reads only ProgressKey and
// the grants, each once. It returns the log index and the time floor of that state.
func LoadGrants(store kv.SizedReader, target *index.Index) (appliedIndex uint64, floor model.Time, err error) {
	l := loader{newView(store, nil, nil)}
	var progress wire.StoredProgress
	l.getValue(ProgressKey, &progress)
	l.Summary = &Summary{Index: progress.Index, Floor: model.Time(progress.FloorUnixNanos)}
	target.Reserve(index.Size{GrantCount: progress.GrantCountHint, ChainCount: progress.ChainCountHint})
	l.loadGrants(store, target)
	return l.Summary.Index, l.Summary.Floor, l.err
}

// CompleteCheckIndex follows LoadGrants. It adds the rest of the state in store, whose summary is given, to target.
func CompleteCheckIndex(store kv.Reader, summary *Summary, target *index.Index) error {
	l := loader{newView(store, nil, summary)}
	l.loadGlobalState(target)
	return l.err
}

// indexWriter is the part of index.Index and of feed.Recorder that loadGlobalState needs.
type indexWriter interface {
	RevokeSubject(subject string, index uint64, through model.ID)
	SetSuspension(through model.ID, changedIndex uint64)
	PutActionSet(set model.ActionSet)
	AddDenyRule(rule model.DenyRule)
	EndDenyRule(rule model.DenyRule)
	PutCondition(next model.Condition)
	SetSubjectSuspension(next model.SubjectSuspension)
}

// loadGlobalState writes all of the check index but the grants, which must precede it.
func (l loader) loadGlobalState(target indexWriter) {
	l.scanPrefix([]byte{keyspace.PrefixSubjectRevocation}, func(key, value []byte) bool {
		var revocation wire.StoredSubjectRevocation
		if l.decodeValue(key, value, &revocation) {
			target.RevokeSubject(revocation.Subject, revocation.Index, parseTrailingID(key))
		}
		return true
	})
	l.ActionSets.ScanSets("", func(set model.ActionSet, _ *wire.StoredActionSet) bool {
		target.PutActionSet(set)
		return true
	})
	l.indexDenyRules(target)
	l.Summary.indexSuspensions(target)
	for _, stored := range l.Summary.conditions {
		target.PutCondition(toCondition(l.Summary, stored))
	}
	l.Summary.dataLoss.publishSuspension(target)
}

// RecordCheckIndex passes recorder the writes that build the check index of the snapshot.
// It ends early, without an error, once shouldContinue returns false.
func (s *Snapshot) RecordCheckIndex(recorder *feed.Recorder, shouldContinue func() bool) error {
	source, recordCount := loader{s.View}, 0
	source.scanRecords([]byte{keyspace.PrefixGrant}, []byte{keyspace.PrefixGrant + 1}, func(record *model.Record) bool {
		recorder.Add(*record)
		recordCount++
		return recordCount%recordsPerSlice != 0 || shouldContinue()
	})
	source.loadGlobalState(recorder)
	return s.err
}

// loadRange is the grants with keys in [lower, upper).
type loadRange struct {
	lower, upper []byte
	// The range may enter the index once admitted is closed, and then closes nextAdmitted.
	admitted, nextAdmitted chan struct{}
}

// loadGrants scans and decodes ranges of grants on all cores. The ranges enter
// the index in order, so scheduling affects no result.
// journal/decisions/restart.md has the measurements.
func (l loader) loadGrants(store kv.SizedReader, target *index.Index) {
	ranges := make(chan loadRange)
	loaders := make([]loader, min(runtime.GOMAXPROCS(0), maxLoaderCount))
	var group sync.WaitGroup
	for number := range loaders {
		loaders[number] = loader{newView(store, nil, l.Summary)}
		group.Go(func() {
			batch := target.NewBatch()
			for r := range ranges {
				loaders[number].loadRange(r, target, batch)
			}
		})
	}
	last := loadRange{upper: []byte{keyspace.PrefixGrant}, nextAdmitted: make(chan struct{})}
	close(last.nextAdmitted)
	l.splitGrants(store, func(upper []byte) {
		last = loadRange{lower: last.upper, upper: upper, admitted: last.nextAdmitted, nextAdmitted: make(chan struct{})}
		ranges <- last
	})
	close(ranges)
	group.Wait()
	for _, finished := range loaders {
		l.SetError(finished.err)
	}
}

// splitGrants calls visit with the ascending ends of ranges of at most about
// loadRangeSize that cover all grants. It bisects by log index.
func (l loader) splitGrants(store kv.SizedReader, visit func(upper []byte)) {
	// Every estimate starts at the first grant, so that a difference of two has no
	// share of the partly covered blocks, of which each level of the store has two.
	estimateSizeBelow := func(key []byte) uint64 {
		size, err := store.EstimateSize([]byte{keyspace.PrefixGrant}, key)
		l.SetError(err)
		return size
	}
	var splitRange func(lowerIndex, upperIndex, lowerSize, upperSize uint64)
	splitRange = func(lowerIndex, upperIndex, lowerSize, upperSize uint64) {
		if upperSize <= lowerSize+loadRangeSize || upperIndex-lowerIndex < 2 {
			return
		}
		middleIndex := (lowerIndex + upperIndex) / 2
		middle := newFirstGrantKey(middleIndex)
		middleSize := estimateSizeBelow(middle)
		splitRange(lowerIndex, middleIndex, lowerSize, middleSize)
		visit(middle)
		splitRange(middleIndex, upperIndex, middleSize, upperSize)
	}
	end := []byte{keyspace.PrefixGrant + 1}
	splitRange(0, l.Summary.Index+1, 0, estimateSizeBelow(end))
	visit(end)
}

func (l loader) loadRange(r loadRange, target *index.Index, batch *index.Batch) {
	l.scanRecords(r.lower, r.upper, func(record *model.Record) bool {
		batch.Append(record)
		if batch.GetHeapBytes() >= maxLoadBatchBytes {
			<-r.admitted
			target.AddBatch(batch, func() {})
		}
		return true
	})
	<-r.admitted
	target.AddBatch(batch, func() { close(r.nextAdmitted) })
}

// scanRecords visits the grants with keys in [lower, upper), each valid only during the call. It skips
// reclaimable ones, some of whose parents may already be deleted. The parent of any other is present: it expires no earlier.
func (l loader) scanRecords(lower, upper []byte, visit func(*model.Record) bool) {
	reclaimTime := model.GetReclaimTime(l.Summary.Floor)
	var record model.Record
	var lastSequence uint64
	l.scanRange(lower, upper, func(key, value []byte) bool {
		// A load can precede the verification of the store's digest, and a misplaced block with a valid checksum has other keys.
		if len(key) != 1+model.KeyLength || bytes.Compare(key, lower) < 0 || bytes.Compare(key, upper) >= 0 ||
			parseTrailingID(key).GetSequence() <= lastSequence {
			l.SetError(fmt.Errorf("%w: key %q is out of order in the scan of the grants from %q to %q", kv.ErrCorrupt, key, lower, upper))
			return false
		}
		lastSequence = parseTrailingID(key).GetSequence()
		if err := entity.DecodeRecord(&record, parseTrailingID(key), value); err != nil {
			l.setDecodingError(key, err)
			return false
		}
		return record.ExpiresAt <= reclaimTime || visit(&record)
	})
}
