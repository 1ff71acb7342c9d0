package auditlog

import (
	"cmp"
	"math"

	"polaris.example/grantd/internal/model"
)

// logOrder locates an event in the log. The state knows only the log index, so that is compared first.
type logOrder struct {
	index, sequence uint64
	position        uint32
}

func (o logOrder) isBefore(other logOrder) bool {
	return cmp.Or(cmp.Compare(o.index, other.index), cmp.Compare(o.sequence, other.sequence), cmp.Compare(o.position, other.position)) < 0
}

// period is when a grant, a membership or a path of memberships applied. Many events share one time floor, so
// a period has both the writes that bound it, inclusively, and the validity [notBefore, expiresAt).
type period struct {
	first, last          logOrder
	notBefore, expiresAt model.Time
}

var unboundedPeriod = period{last: logOrder{index: math.MaxUint64}, expiresAt: model.MaxTime}

func (e loggedEvent) getPeriod() period {
	return period{first: e.order, last: e.order, notBefore: e.floor, expiresAt: e.floor + 1}
}

// limitStart returns the part of p from the start of other.
func (p period) limitStart(other period) period {
	if p.first.isBefore(other.first) {
		p.first = other.first
	}
	p.notBefore = max(p.notBefore, other.notBefore)
	return p
}

// limitEnd returns the part of p up to the end of other.
func (p period) limitEnd(other period) period {
	if other.last.isBefore(p.last) {
		p.last = other.last
	}
	p.expiresAt = min(p.expiresAt, other.expiresAt)
	return p
}

func (p period) intersectWith(other period) period { return p.limitStart(other).limitEnd(other) }

func (p period) endsBefore(other period) bool {
	return p.last.isBefore(other.first) || p.expiresAt <= other.notBefore
}

func (p period) isEmpty() bool { return p.endsBefore(p) }

func (p period) overlapsPeriod(other period) bool { return !p.intersectWith(other).isEmpty() }

func (p period) isWithin(other period) bool { return p.intersectWith(other) == p }
