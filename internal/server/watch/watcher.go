// Package watch streams released changes to watchers, from one feed that all of them share.
package watch

import (
	"cmp"
	"context"
	"slices"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/server/admission"
	"polaris.example/grantd/internal/server/authn"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/queries"
	"polaris.example/grantd/internal/wire"
)

const (
	// watcherBytes is the memory of an open watch, with its stack and its transport's state.
	watcherBytes = 16 << 10
	// wakeCost is the estimated processor time of waking a watcher and sending it the new pages.
	wakeCost = 40 * time.Microsecond
	// filteredWakeCost is that of a watcher with a filter, which is sent about every fourth page.
	filteredWakeCost = wakeCost / 3
)

type callerIdentifier interface {
	IdentifyCaller(ctx context.Context) (*wire.Caller, *apierror.Error)
}

// watcher is one watch. It has no queue, only a cursor: while send blocks, it costs nothing.
type watcher struct {
	request         *admission.Request
	hub             *Hub
	credentials     callerIdentifier
	send            func(*Page) error
	cursor          queries.Cursor
	holdsStoredPage bool
	// filter is nil for a watcher of all events.
	filter   *model.Query
	wakeCost time.Duration
	// permission is that of the last authorization.
	permission access.Permission
	// previousScopes are those of the request's cursor, until the first page is sent.
	previousScopes []string
}

// Watch sends the pages from the cursor of request on. ctx holds its admission.Request. It returns only with an error.
func (h *Hub) Watch(ctx context.Context, credentials authn.Credentials, request *pb.WatchRequest, send func(*Page) error) error {
	w := &watcher{request: admission.FindRequest(ctx), hub: h, credentials: credentials, send: send, wakeCost: wakeCost}
	return w.sendPages(ctx, request)
}

func (w *watcher) sendPages(ctx context.Context, request *pb.WatchRequest) error {
	if check := request.GetCheck(); check != nil {
		filter, failure := model.NewQuery(check)
		if failure != nil {
			return failure
		}
		w.filter, w.wakeCost = &filter, filteredWakeCost
	}
	if request.GetCursor() != "" {
		var failure *apierror.Error
		if w.cursor, w.previousScopes, failure = parseCursor(request.GetCursor()); failure != nil {
			return failure
		}
	}
	// This read proves that the cursor is valid and not ahead of the replica.
	err := w.sendStoredPage(ctx, func(end queries.Cursor) queries.Cursor {
		if request.GetCursor() == "" {
			w.cursor = end
		}
		return end
	})
	if err != nil {
		return err
	}
	w.previousScopes = nil
	source, leave := w.hub.joinFeed()
	defer leave()
	for {
		latest := source.current.Load()
		isCurrent, err := w.sendNextPage(ctx, latest)
		if err != nil {
			return err
		}
		if isCurrent {
			if err := w.waitForNextState(ctx, latest); err != nil {
				return err
			}
			if next := source.current.Load(); next.err == nil && w.isIdle(next) {
				if err := w.sendPage(ctx, next, newEventPage(w.cursor, w.cursor, nil, next.namesScopes, unlimitedPermission)); err != nil {
					return err
				}
			}
		}
	}
}

// waitForNextState returns once latest is replaced. The watchers of one caller wake one after
// another and within its share of the processors, or thousands would fill the run queues at once.
func (w *watcher) waitForNextState(ctx context.Context, latest *feedState) error {
	value, _ := latest.wakeLocks.LoadOrStore(authn.GetCaller(ctx).GetSubject(), make(chan struct{}, 1))
	wakeLock := value.(chan struct{})
	select {
	case wakeLock <- struct{}{}:
		defer func() { <-wakeLock }()
	case <-ctx.Done():
	}
	select {
	case <-latest.replaced:
	case <-ctx.Done():
	}
	if err := w.request.ChargeTime(ctx, w.wakeCost); err != nil {
		return err
	}
	return nil
}

// isIdle reports whether latest has nothing for the watcher, as while the floor
// stands still. The watcher must then be authorized and get a heartbeat all the same.
func (w *watcher) isIdle(latest *feedState) bool {
	return len(latest.pages) > 0 && w.cursor.HasReached(latest.pages[len(latest.pages)-1].end)
}

// sendNextPage sends at most one page, and reports whether the watcher must wait for the next state.
func (w *watcher) sendNextPage(ctx context.Context, latest *feedState) (isCurrent bool, err error) {
	switch {
	case latest.err != nil:
		return false, latest.err
	case len(latest.pages) == 0 || w.isIdle(latest):
		return true, nil
	}
	if page := latest.findPage(w.cursor); page != nil {
		return false, w.sendPage(ctx, latest, page)
	}
	// Stopping at the next end of a page makes the following page a shared one.
	index := slices.IndexFunc(latest.pages, func(page *Page) bool { return !w.cursor.HasReached(page.end) })
	return false, w.sendStoredPage(ctx, func(queries.Cursor) queries.Cursor { return latest.pages[index].end })
}

// authorizeCaller ends a watch whose caller has lost a scope, because the watch would silently omit the revocations in it.
func (w *watcher) authorizeCaller(policy *access.Policy, caller *wire.Caller) *apierror.Error {
	previous := w.permission
	w.permission = policy.ResolvePermission(caller, access.WatchChanges)
	switch {
	case w.permission.IsUnlimited:
		return nil
	case w.filter != nil:
		return policy.Authorize(caller, access.WatchChanges, model.Pattern{Text: w.filter.Resource})
	case previous.IsUnlimited || w.permission.IsEmpty():
		return policy.Authorize(caller, access.WatchChanges, access.Cluster)
	case !coversScopes(&w.permission, w.previousScopes):
		return errScopeLost
	}
	for _, scope := range previous.Patterns {
		if !slices.Contains(w.permission.Patterns, scope) && !w.permission.Covers(scope) {
			return policy.Authorize(caller, access.WatchChanges, scope)
		}
	}
	return nil
}

// sendPage authorizes by the latest state, however old page is.
func (w *watcher) sendPage(ctx context.Context, latest *feedState, page *Page) error {
	caller, failure := w.credentials.IdentifyCaller(ctx)
	if failure == nil {
		failure = cmp.Or(latest.authenticateCaller(caller), w.authorizeCaller(latest.access, caller))
	}
	if failure == nil && latest.interval.Latest == model.MaxTime {
		failure = w.hub.CheckValidityWithoutClock(caller)
	}
	if failure != nil {
		return failure
	}
	w.cursor = page.end
	// An idle watcher's page has no length, and is its heartbeat.
	if page = page.filterEvents(w.filter, &w.permission, page.start == page.end); page == nil {
		return nil
	}
	if err := w.send(page); err != nil || !w.holdsStoredPage {
		return err
	}
	return w.chargeStoredPage(0)
}

// chargeStoredPage replaces the charge for a page that no other watcher shares. The transport may hold it until the next is sent.
func (w *watcher) chargeStoredPage(byteCount int) error {
	w.holdsStoredPage = byteCount > 0
	w.request.ReleaseMemory()
	if err := w.request.AddMemory(watcherBytes + byteCount); err != nil {
		return err
	}
	return nil
}

// sendStoredPage reads a page for this watcher alone, up to the cursor that selectLimit derives from the end of the state.
func (w *watcher) sendStoredPage(ctx context.Context, selectLimit func(end queries.Cursor) queries.Cursor) error {
	caller, failure := w.credentials.IdentifyCaller(ctx)
	if failure != nil {
		return failure
	}
	var page *Page
	var byteCount int
	err := w.hub.ReadForCaller(ctx, caller, func(reader *queries.Reader, _ model.Interval) error {
		if failure := w.authorizeCaller(reader.GetSummary().Access, caller); failure != nil {
			return failure
		}
		limit := selectLimit(queries.GetEndCursor(reader.GetSummary()))
		events, end, err := reader.ReadChanges(w.cursor, limit)
		page = newEventPage(w.cursor, end, events, canNameScopes(reader), unlimitedPermission)
		byteCount = (&pb.WatchResponse{Events: events}).SizeVT()
		return err
	})
	if err != nil {
		return err
	}
	if err := w.chargeStoredPage(byteCount); err != nil {
		return err
	}
	w.cursor = page.end
	return w.send(page.filterEvents(w.filter, &w.permission, true))
}
