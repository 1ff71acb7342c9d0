package auditlog

import (
	"cmp"
	"slices"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/wire"
)

// Any caller can send refused and repeated writes without limit, so only a quota of them is recorded.
const (
	quotaPeriod = time.Hour
	quotaBytes  = 256 << 10
	// recordOverheadBytes is charged for the record that an event may have to itself.
	recordOverheadBytes = 256
	// maxUsageCount bounds the Chain, which every Apply stores.
	maxUsageCount = 32
)

// isInQuotaPeriod is false after the period, and after the floor was lowered to before it.
func (c *Chain) isInQuotaPeriod(floor model.Time) bool {
	return floor < c.refusalPeriodEnd && c.refusalPeriodEnd <= floor.Add(quotaPeriod)
}

func (c *Chain) findUsage(subject string) int {
	return slices.IndexFunc(c.refusalUsages, func(usage *wire.StoredRefusalUsage) bool { return usage.Caller == subject })
}

// FindQuotaRenewal reports whether subject has exhausted its quota, and when the next period starts.
func (c *Chain) FindQuotaRenewal(subject string, floor model.Time) (renewal model.Time, isExhausted bool) {
	position := c.findUsage(subject)
	return c.refusalPeriodEnd, c.isInQuotaPeriod(floor) && position >= 0 && c.refusalUsages[position].SizeBytes >= quotaBytes
}

// ChargeQuota charges event to its caller, and returns false if the quota was already exhausted.
//
// The usages are a Space-Saving sketch: a caller without an entry takes over the smallest one with its
// count. The total is thus bounded, and a caller that floods keeps its own entry and exhausts no other.
func (c *Chain) ChargeQuota(event *pb.AuditEvent, caller *wire.Caller, floor model.Time) bool {
	if !c.isInQuotaPeriod(floor) {
		c.refusalPeriodEnd, c.refusalUsages = floor.Add(quotaPeriod), nil
	}
	usages, position := c.refusalUsages, c.findUsage(caller.GetSubject())
	if position < 0 {
		if len(usages) < maxUsageCount {
			usages = append(slices.Clip(usages), &wire.StoredRefusalUsage{})
		}
		smallest := slices.MinFunc(usages, func(a, b *wire.StoredRefusalUsage) int { return cmp.Compare(a.SizeBytes, b.SizeBytes) })
		position = slices.Index(usages, smallest)
	}
	sizeBytes := usages[position].SizeBytes
	if sizeBytes >= quotaBytes {
		return false
	}
	sizeBytes += uint64(event.SizeVT() + caller.SizeVT() + recordOverheadBytes)
	if sizeBytes >= quotaBytes {
		event.RefusalsOmittedUntil = c.refusalPeriodEnd.ToProto()
	}
	c.refusalUsages = slices.Clone(usages)
	c.refusalUsages[position] = &wire.StoredRefusalUsage{Caller: caller.GetSubject(), SizeBytes: sizeBytes}
	return true
}
