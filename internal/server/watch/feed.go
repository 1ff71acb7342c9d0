package watch

import (
	"context"
	"log/slog"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/panics"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/server/check"
	"polaris.example/grantd/internal/server/codec"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/queries"
	"polaris.example/grantd/internal/wire"
)

const (
	// feedInterval is the shortest time between two reads of a feed that is not
	// behind. It bounds how often a watcher wakes, whatever the rate of writes.
	feedInterval = 50 * time.Millisecond
	// watchHeartbeatInterval makes every fourth read a heartbeat, which each watcher gets even without events.
	// A watcher can leave a replica after two missed heartbeats, and still learn of a revoke within a second.
	watchHeartbeatInterval = 4*feedInterval - feedInterval/2
	// A feed keeps minFeedPageCount pages, and up to maxFeedPageCount while they have
	// at most maxFeedEventCount events. A watcher that falls further behind reads the store.
	minFeedPageCount  = 16
	maxFeedPageCount  = 256
	maxFeedEventCount = 4096
)

// feedCaller reads for all watchers, each of which is authorized by itself. No
// credential can name it, and no write can suspend it: it has a control character.
var feedCaller = &wire.Caller{Subject: "\x00watch", NotBeforeUnixNanos: math.MinInt64, NotAfterUnixNanos: math.MaxInt64}

// Page is the released events between two cursors. It is immutable, and is
// encoded at most once for each transport.
type Page struct {
	start, end queries.Cursor
	// namesScopes is true if the cursor that the page sends ends with the watcher's scopes.
	namesScopes                  bool
	EncodeProtobuf, EncodeAsLine func() ([]byte, error)
	events                       []*pb.WatchEvent
	// revocations are the events that can end an allow.
	revocations []*pb.WatchEvent
	// heartbeat is the same page without events. It is nil unless the page is a heartbeat of a feed.
	heartbeat *Page
}

// NewPage returns a Page that sends response.
func NewPage(response *pb.WatchResponse) *Page {
	return &Page{
		EncodeProtobuf: sync.OnceValues(response.MarshalVT),
		EncodeAsLine: sync.OnceValues(func() ([]byte, error) {
			encoded, err := codec.JSON{}.Append(nil, response)
			return append(encoded, '\n'), err
		}),
	}
}

// newEventPage returns a page for the watchers with permission.
func newEventPage(start, end queries.Cursor, events []*pb.WatchEvent, namesScopes bool, permission *access.Permission) *Page {
	cursor := end.String()
	if namesScopes {
		cursor += formatScopes(permission)
	}
	page := NewPage(&pb.WatchResponse{Events: events, Cursor: cursor, ExpiredBefore: end.GetExpiredBefore().ToProto()})
	page.start, page.end, page.events, page.namesScopes = start, end, events, namesScopes
	for _, event := range events {
		if model.CanEndAccess(event.GetChange().GetKind()) {
			page.revocations = append(page.revocations, event)
		}
	}
	return page
}

// filterEvents returns the part of p that permission covers and, unless query is nil, that can end an
// allow of query. It returns nil for an empty part, unless p is a heartbeat or isRequired is set.
func (p *Page) filterEvents(query *model.Query, permission *access.Permission, isRequired bool) *Page {
	candidates := p.revocations
	if query == nil && permission.IsUnlimited {
		return p
	} else if query == nil {
		candidates = p.events
	}
	var events []*pb.WatchEvent
	for _, event := range candidates {
		switch change := event.GetChange(); {
		case query != nil && !model.CanEndAllow(change, *query):
		case permission.CoversChange(change):
			events = append(events, event)
		case canEndAccessAnywhere(change):
			// The watcher must check again, but may not learn of whom or of what the change is.
			redacted := &pb.Change{Kind: change.Kind, Cascades: true}
			if change.Kind == pb.Change_DENY_RULE_PUT {
				redacted.DenyRules = []string{""} // The schema promises one element.
			}
			events = append(events, &pb.WatchEvent{Index: event.Index, Change: redacted})
		}
	}
	if len(events) == 0 && !isRequired && (p.heartbeat == nil || permission.IsUnlimited) {
		return p.heartbeat
	}
	return newEventPage(p.start, p.end, events, p.namesScopes, permission)
}

// canEndAccessAnywhere reports whether change can end access outside the resource that it names, if any.
// The running grants of an entitlement keep the resources of its earlier revisions.
func canEndAccessAnywhere(change *pb.Change) bool {
	return change.GetResource() == "" && (change.GetCascades() || model.CanEndAccess(change.GetKind())) ||
		change.GetKind() == pb.Change_ENTITLEMENT_REVOKED
}

func removeOldPages(pages []*Page) []*Page {
	eventCount := 0
	for index, page := range slices.Backward(pages) {
		eventCount += len(page.events)
		if count := len(pages) - index; count > maxFeedPageCount || count > minFeedPageCount && eventCount > maxFeedEventCount {
			return pages[index+1:]
		}
	}
	return pages
}

// feedState is an immutable publication of a feed.
type feedState struct {
	// pages are consecutive, oldest first. There are none before the first read.
	pages []*Page
	// access and interval are those of the read that produced the last page.
	access   *access.Policy
	interval model.Interval
	// namesScopes is that of the last page.
	namesScopes bool
	// err ends the feed and its watchers.
	err *apierror.Error
	// replaced is closed when the next state is published.
	replaced chan struct{}
	// wakeLocks has a channel of capacity 1 for each subject whose watchers wait for that.
	wakeLocks sync.Map
}

func (f *feedState) findPage(start queries.Cursor) *Page {
	for _, page := range slices.Backward(f.pages) {
		if page.start == start {
			return page
		}
	}
	return nil
}

// authenticateCaller judges a credential as a read does: by the floor if there is no clock.
func (f *feedState) authenticateCaller(caller *wire.Caller) *apierror.Error {
	failure := f.access.AuthenticateByFloor(caller, f.interval.Earliest)
	if failure == nil && f.interval.Latest != model.MaxTime {
		failure = f.access.AuthenticateByFloor(caller, f.interval.Latest)
	}
	return failure
}

// feed reads released changes once for all watchers of a replica. It never waits for one.
type feed struct {
	current atomic.Pointer[feedState]
	// watcherCount is guarded by Hub.mutex. cancel is called when it reaches 0.
	watcherCount int
	cancel       context.CancelFunc
}

// Hub runs a feed while there are watchers.
type Hub struct {
	// Read runs a linearizable query. ReadForCaller also subjects it to admission control.
	Read, ReadForCaller func(ctx context.Context, caller *wire.Caller, query func(*queries.Reader, model.Interval) error) error
	// CheckValidityWithoutClock refuses a credential that has expired during a clock outage, or may have.
	CheckValidityWithoutClock func(*wire.Caller) *apierror.Error
	// GetShutdownError returns nil until the server is stopping.
	GetShutdownError func() *apierror.Error
	// Logger receives the panic that ends a feed.
	Logger *slog.Logger

	mutex        sync.Mutex
	feed         *feed
	watcherCount int
}

// GetWatcherCount returns the number of watchers that follow the feed.
func (h *Hub) GetWatcherCount() int {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.watcherCount
}

// joinFeed returns a feed that has not failed, and a function that leaves it.
func (h *Hub) joinFeed() (*feed, func()) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.feed == nil || h.feed.watcherCount == 0 || h.feed.current.Load().err != nil {
		ctx, cancel := context.WithCancel(context.Background())
		started := &feed{cancel: cancel}
		started.current.Store(&feedState{replaced: make(chan struct{})})
		h.feed = started
		go func() { started.publishState(&feedState{err: apierror.From(h.runFeed(ctx, started))}) }()
	}
	joined := h.feed
	joined.watcherCount++
	h.watcherCount++
	return joined, func() {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		h.watcherCount--
		if joined.watcherCount--; joined.watcherCount == 0 {
			joined.cancel()
		}
	}
}

func (f *feed) publishState(next *feedState) {
	next.replaced = make(chan struct{})
	close(f.current.Swap(next).replaced)
}

// runFeed returns only with an error. Every read is linearizable, so a replica
// that is cut off ends its watches instead of keeping them silent.
func (h *Hub) runFeed(ctx context.Context, f *feed) (err error) {
	defer panics.ContainPanic(h.Logger, func() { err = check.ErrPanicked })
	ticks := time.Tick(feedInterval)
	var heartbeatAt time.Time
	for h.GetShutdownError() == nil {
		previous, next := f.current.Load(), &feedState{}
		var start, end, limit queries.Cursor
		var events []*pb.WatchEvent
		err := h.Read(ctx, feedCaller, func(reader *queries.Reader, interval model.Interval) (err error) {
			limit, next.access, next.interval = queries.GetEndCursor(reader.GetSummary()), reader.GetSummary().Access, interval
			next.namesScopes = canNameScopes(reader)
			if start = limit; len(previous.pages) > 0 {
				start = previous.pages[len(previous.pages)-1].end
			}
			events, end, err = reader.ReadChanges(start, limit)
			return err
		})
		if err != nil && apierror.From(err).Reason == apierror.CursorExpired && len(previous.pages) > 0 {
			// The feed starts again at the end of the state. Each watcher then reads from its own cursor, which may be newer.
			f.publishState(&feedState{})
			continue
		}
		if err != nil {
			return err
		}
		isHeartbeat := time.Since(heartbeatAt) >= watchHeartbeatInterval
		if len(events) > 0 || end != limit || next.access != previous.access || isHeartbeat {
			page := newEventPage(start, end, events, next.namesScopes, unlimitedPermission)
			if isHeartbeat {
				page.heartbeat, heartbeatAt = newEventPage(start, end, nil, next.namesScopes, unlimitedPermission), time.Now()
			}
			next.pages = removeOldPages(append(slices.Clone(previous.pages), page))
			f.publishState(next)
		}
		if end == limit {
			select {
			case <-ticks:
			case <-ctx.Done():
			}
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
	}
	return h.GetShutdownError()
}
