package sublease

import (
	"errors"
	"time"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/feed"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/wire"
)

const (
	// targetUpdateSize is the size of changes after which an update ends.
	targetUpdateSize = 64 << 10
	// idleOfferCount is the number of offers for each update to an agent that requests no sublease.
	idleOfferCount = int(250 * time.Millisecond / Interval)
	// maxAheadOfferCount is how long a parent with a lease waits to apply an agent's cursor. After that it is from another history.
	maxAheadOfferCount = int(2 * time.Second / Interval)
)

// ErrSnapshotNeeded means that the agent's cursor cannot be continued.
var ErrSnapshotNeeded = errors.New("the agent needs a snapshot")

// Subscription is a parent's state for the stream of one agent. It is not safe for concurrent use.
type Subscription struct {
	// caller and scope are constant.
	caller *wire.Caller
	scope  feed.Scope
	// cursor is what the agent has once it has received all updates so far.
	cursor feed.Cursor

	anchors             anchors
	isSubleaseRequested bool
	// The counts of consecutive offers that were skipped, and that were below cursor.
	skippedOfferCount, aheadOfferCount int
}

// NewSubscription validates the request of caller. Every update authorizes it anew.
func NewSubscription(caller *wire.Caller, request *wire.FeedRequest) (*Subscription, *apierror.Error) {
	scope, failure := feed.ParseScope(request.Scope)
	if failure != nil {
		return nil, failure
	}
	return &Subscription{caller: caller, scope: scope, cursor: feed.DecodeCursor(request.Cursor)}, nil
}

// HandleHeartbeat records a heartbeat. now and the highest sent round must be read after its receipt.
func (s *Subscription) HandleHeartbeat(heartbeat *wire.FeedHeartbeat, now clock.Reading, sentRound uint64) {
	s.anchors.addAnchor(anchor{reading: heartbeat.Anchor, receivedAt: now, sentRound: sentRound})
	s.isSubleaseRequested = heartbeat.SubleaseRequested
}

// NeedsSublease reports whether the next offer should have terms.
func (s *Subscription) NeedsSublease() bool { return s.isSubleaseRequested && s.cursor.Index != 0 }

// Authorize returns nil if the agent may read its scope of the state that summary describes.
func (s *Subscription) Authorize(summary *tables.Summary) *apierror.Error {
	if failure := summary.Access.AuthenticateByFloor(s.caller, summary.Floor); failure != nil {
		return failure
	}
	for _, pattern := range s.scope {
		if !summary.Access.IsAuthorized(s.caller, access.CopyCheckIndex, pattern) {
			return apierror.NewForField(apierror.PermissionDenied, "scope", "%s needs the role %q with a scope that covers %s",
				model.Quote(s.caller.GetSubject()), access.RoleAgent, model.Quote(pattern.Text))
		}
		if failure := summary.Access.Authorize(s.caller, access.CheckLocally, pattern); failure != nil {
			return failure
		}
	}
	return nil
}

// BuildUpdate returns the next message for offer, or nil. If hasMore, call it again once that is sent.
// After ErrSnapshotNeeded the stream continues with WriteSnapshots. Any other error ends it.
func (s *Subscription) BuildUpdate(offer *Offer) (update *wire.FeedUpdate, hasMore bool, err error) {
	if offer.Refusal != nil {
		return nil, false, offer.Refusal
	}
	if failure := s.Authorize(offer.Summary); failure != nil {
		return nil, false, failure
	}
	update = &wire.FeedUpdate{ClusterFormat: uint32(offer.Summary.GetClusterFormat()), LacksLease: !offer.HasLease}
	if offer.TimeBounds != nil {
		// An agent whose credential may have expired keeps its stream, but gets neither changes nor a snapshot.
		if failure := access.CheckValidityWithoutClock(s.caller, *offer.TimeBounds); failure != nil && failure.IsRetryable() {
			return update, false, nil
		} else if failure != nil {
			return nil, false, failure
		}
	}
	entries, err := offer.Machine.GetFeedLog().ReadEntries(s.cursor, offer.Summary.Index)
	switch {
	case errors.Is(err, feed.ErrCursorAhead) && s.aheadOfferCount < maxAheadOfferCount:
		s.aheadOfferCount++
		return update, false, nil
	case err != nil:
		s.cursor = feed.Cursor{}
		return nil, false, ErrSnapshotNeeded
	case !s.isSubleaseRequested && s.skippedOfferCount < idleOfferCount:
		s.skippedOfferCount++
		return nil, false, nil
	}
	update.Changes = s.takeChanges(entries)
	update.Cursor = s.cursor.ToProto()
	if s.cursor.Index < offer.Summary.Index {
		return update, true, nil
	}
	s.skippedOfferCount, s.aheadOfferCount = 0, 0
	update.FloorUnixNanos = int64(offer.Summary.Floor)
	if offer.Terms != nil && s.isSubleaseRequested {
		// The revocation of a credential or a role is a write, and so is released only after the sublease. An expiry is not.
		if failure := offer.Summary.Access.Authenticate(s.caller, offer.Terms.Interval); failure != nil {
			return nil, false, failure
		}
		update.Sublease = s.buildSublease(offer.Terms)
	}
	return update, false, nil
}

// takeChanges advances the cursor over a prefix of entries, and returns its changes within the scope.
func (s *Subscription) takeChanges(entries []feed.Entry) (changes [][]byte) {
	for size := 0; len(entries) > 0 && size < targetUpdateSize; entries = entries[1:] {
		for _, change := range entries[0].Changes {
			if s.scope.NeedsChange(change.Resource) {
				changes = append(changes, change.Encoded)
				size += len(change.Encoded)
			}
		}
		s.cursor = entries[0].Cursor
	}
	return changes
}

func (s *Subscription) buildSublease(terms *Terms) *wire.Sublease {
	reading, age := s.anchors.selectAnchor(terms)
	if reading == nil {
		return nil
	}
	return &wire.Sublease{
		Anchor: reading, AnchorAgeNanos: int64(age), DurationNanos: int64(terms.Duration), ReleasedIndex: terms.ReleasedIndex,
		EarliestUnixNanos: int64(terms.Interval.Earliest), LatestUnixNanos: int64(terms.Interval.Latest),
		MaxFinalExpiryUnixNanos: int64(terms.MaxFinalExpiry),
	}
}
