// Package lease decides when a replica may answer a check from its own memory,
// and when a committed entry is released: visible to reads and acknowledged to
// its client. It is pure, and it does not involve the Raft leader, so checks
// continue through an election.
//
// Every replica is a Holder. It asks every voter, a Grantor, for a lease in
// numbered rounds, and it reports an index below which its checks will not read.
// A grantor's Promise is its applied index and the holders whose leases it
// honors. Any other holder that it answers later gets a barrier of at least that
// index. A grantor has cleared an index once its promise has reached it and all
// those holders have reported it. Each replica works that out for itself
// (Release), and an index is released once a majority has cleared it.
//
// A check counts replies from a majority, and reads at or above their barriers and
// its holder's report. That majority shares a grantor with the majority that released
// any earlier write. The shared grantor's promise either named this holder, so the
// report covers the write, or came before this holder's lease began, so the barrier
// does. No promise can omit a holder whose lease still runs.
//
// A quorum round relies neither on timing nor on the holder's memory of its reports, which a memory image
// loses. It is sent after the check has arrived. Each reply has a round barrier, which covers
// everything that its grantor can have cleared, and the check reads at or above those of a majority.
//
// A check whose answer a write changes waits from its holder's report of that write
// until the holder learns of the release. Reporter keeps that window short.
//
// spec/leases.pml is a model of this package.
package lease

import (
	"time"

	"polaris.example/grantd/internal/protocol/peers"
)

// Durations are those of one holder's leases.
type Durations struct {
	// Held is how long the holder uses a lease, from sending the request.
	Held time.Duration
	// Honored is how long a grantor honors it, from receiving the request. Writes stall for that long behind a silent holder.
	Honored time.Duration
}

const (
	// MaxHonoredDuration is the longest that any version's holder asks a grantor to honor a lease.
	MaxHonoredDuration = 800 * time.Millisecond
	// The difference to MaxHonoredDuration covers the age of a caller's anchor, during which that clock may have stopped.
	mayFreezeHeldDuration = 400 * time.Millisecond
	// maxEndorsedHeldDuration bounds a lease whose quorum needs endorsements. A pinned triple waits only that long for a forgotten one.
	maxEndorsedHeldDuration = 400 * time.Millisecond
	// The difference is over 30 times what two correct timebases can drift apart in that time.
	continuousHeldDuration    = 300 * time.Millisecond
	continuousHonoredDuration = 310 * time.Millisecond
)

// GetDurations returns the durations of a holder. journal/decisions/lease-stall.md prices them.
// Each request names its own duration, so any extraDelay is safe.
func GetDurations(mayFreeze bool, extraDelay peers.ExtraDelay) Durations {
	held := continuousHeldDuration + extraDelay.ToDuration()
	if mayFreeze {
		return Durations{Held: max(held, mayFreezeHeldDuration), Honored: MaxHonoredDuration}
	}
	return Durations{Held: held, Honored: continuousHonoredDuration + extraDelay.ToDuration()}
}

// maxMarginWithoutCallers exceeds what the timebases need, because Honored also sets how long a holder may lag.
const maxMarginWithoutCallers = 200 * time.Millisecond

// OmitCallerMargin returns d for a holder whose checks use no caller's clock. A silent holder then stalls writes for less time.
func (d Durations) OmitCallerMargin() Durations {
	return Durations{Held: d.Held, Honored: min(d.Honored, d.Held+maxMarginWithoutCallers)}
}
