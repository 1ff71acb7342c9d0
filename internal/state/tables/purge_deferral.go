package tables

import (
	"slices"
	"time"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/wire"
)

// maxUndeferredOutage is within the margin of PurgeDelay. It also bounds the number of deferrals.
const maxUndeferredOutage = 30 * time.Second

// isDeferred also covers the later buckets. They were scheduled after the outage, so none is due before the deferral ends.
func (p *purgeProgress) isDeferred(bucket keyspace.Bucket) bool {
	return len(p.deferrals) > 0 && uint64(bucket) >= p.deferrals[0].Bucket
}

func (p *purgeProgress) hasOpenDeferral() bool {
	return len(p.deferrals) > 0 && p.deferrals[len(p.deferrals)-1].EndUnixNanos == 0
}

// deferBucket takes the due second of a revocation without a clock.
func (p *purgeProgress) deferBucket(bucket keyspace.Bucket) {
	if !p.hasOpenDeferral() {
		p.deferrals = append(slices.Clip(p.deferrals), &wire.StoredPurgeDeferral{Bucket: uint64(bucket)})
	}
}

// updateDeferrals counts PurgeDelay from the first floor after an outage, and removes the deferrals that have ended.
func (p *purgeProgress) updateDeferrals(previous, floor model.Time) {
	if p.hasOpenDeferral() {
		last := len(p.deferrals) - 1
		bounded := &wire.StoredPurgeDeferral{Bucket: p.deferrals[last].Bucket, EndUnixNanos: int64(floor.Add(PurgeDelay))}
		if p.deferrals = p.deferrals[:last:last]; floor.Sub(previous) > maxUndeferredOutage {
			p.deferrals = append(p.deferrals, bounded)
		}
	}
	for len(p.deferrals) > 0 && model.Time(p.deferrals[0].EndUnixNanos) <= floor {
		p.deferrals = p.deferrals[1:]
	}
}
