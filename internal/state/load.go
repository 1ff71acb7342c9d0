package state

import (
	"sync"

	"polaris.example/grantd/internal/clock"
	"polaris.example/grantd/internal/grant"
	"polaris.example/grantd/internal/wire"
)

const (
	// loadBatchLength is the number of grants that Open adds to the check index at a time.
	loadBatchLength = 1024
	// loadBatchCount bounds how far the scan runs ahead of the index.
	loadBatchCount = 16
)

// loadCheckIndex builds the check index from the store.
func (v *view) loadCheckIndex() {
	var progress wire.StoredProgress
	v.get(progressKey, &progress)
	v.index.Reserve(grant.Size{GrantCount: progress.GrantCountHint, ChainCount: progress.ChainCountHint})
	v.loadGrants()
	v.scanPrefix([]byte{prefixSubjectRevocation}, func(key, value []byte) bool {
		var revocation wire.StoredSubjectRevocation
		if v.decode(key, value, &revocation) {
			v.index.RevokeSubject(revocation.Subject, revocation.Index, parseTrailingID(key))
		}
		return true
	})
	v.summary.dataLoss.publishSuspension(v.index)
}

// loadGrants scans and decodes on the caller's goroutine, while a second one adds
// the grants to the index in the same order. Scheduling therefore affects no
// result. journal/restart.md has the measurements.
//
// It skips reclaimable grants, some of whose parents may already be deleted. The
// parent of any other grant is present: it expires no earlier.
func (v *view) loadGrants() {
	filled, drained := make(chan []grant.Record, loadBatchCount), make(chan []grant.Record, loadBatchCount)
	for range loadBatchCount {
		drained <- nil
	}
	var builder sync.WaitGroup
	builder.Go(func() {
		for records := range filled {
			v.index.AddBatch(records)
			drained <- records[:0]
		}
	})
	defer builder.Wait()
	defer close(filled)

	reclaimTime, records := getReclaimTime(v.summary.Floor), <-drained
	var stored wire.StoredGrant
	v.scanPrefix([]byte{prefixGrant}, func(key, value []byte) bool {
		stored = wire.StoredGrant{}
		if len(records) < cap(records) {
			// The element that this grant will overwrite lends its actions array.
			stored.Actions = records[:len(records)+1][len(records)].Actions[:0]
		}
		if v.decode(key, value, &stored) && clock.Time(stored.ExpiresAtUnixNanos) > reclaimTime {
			records = append(records, storedGrant{parseTrailingID(key), &stored}.toRecord())
		}
		if len(records) == loadBatchLength {
			filled <- records
			records = <-drained
		}
		return true
	})
	filled <- records
}
