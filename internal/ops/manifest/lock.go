package manifest

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/base/wait"
	"polaris.example/grantd/internal/state/entity"
)

const (
	heldTokenPrefix, releasedTokenPrefix = "held-", "released-"
	// lockTimeout is how long a held token must stay unchanged before another run takes it over.
	lockTimeout       = 10 * time.Second
	heartbeatInterval = 2 * time.Second
	lockPollInterval  = 100 * time.Millisecond
)

var errLockLost = errors.New("another run of this owner has taken over, so this one stops")

// Lock serializes the runs of one owner, whose plans could together allow what neither does. Its token is stored as the owner
// of an item, and SetOwner compares and replaces it. A Lock is also the Writer of the plan.
type Lock struct {
	client     *client.Client
	owner      string
	reportWait func()
	// runID follows the prefix of every token of this run.
	runID string
	// isFenced is true if the cluster refuses the plan's writes once another run has the lock.
	isFenced bool
	// stopHeartbeat is nil unless the lock is held.
	stopHeartbeat func()
	// mutex guards the remaining fields.
	mutex sync.Mutex
	token string
	// nextToken is that of a replacement whose outcome is unknown.
	nextToken string
	// refreshTime precedes the last replacement of token.
	refreshTime time.Time
}

// NewLock returns a lock that is not held. It calls reportWait before it waits for another run.
func NewLock(c *client.Client, owner string, reportWait func()) *Lock {
	return &Lock{client: c, owner: owner, reportWait: sync.OnceFunc(reportWait), runID: rand.Text()}
}

func (l *Lock) getKey() string { return entity.NewLockKey(l.owner) }

func (l *Lock) readToken(ctx context.Context) (string, error) {
	// A page token is the item after which the page starts.
	page, err := l.client.ListOwnedItems(ctx, &pb.ListOwnedItemsRequest{PageToken: entity.LockKeyPrefix + l.owner + " ", PageSize: 1})
	if items := page.GetItems(); len(items) > 0 && items[0].Item == l.getKey() {
		return items[0].Owner, nil
	}
	return "", err
}

// waitForToken returns a token that is released, or whose holder has been silent for lockTimeout.
func (l *Lock) waitForToken(ctx context.Context) (string, error) {
	previous, changeTime := "", time.Time{}
	for {
		readTime := time.Now()
		token, err := l.readToken(ctx)
		if token != previous {
			previous, changeTime = token, time.Now()
		}
		if err != nil || !strings.HasPrefix(token, heldTokenPrefix) || readTime.Sub(changeTime) > lockTimeout {
			return token, err
		}
		l.reportWait()
		if err := wait.Sleep(ctx, lockPollInterval); err != nil {
			return "", fmt.Errorf("no write was sent: %w", err)
		}
	}
}

// replaceToken needs the mutex once the heartbeat runs.
func (l *Lock) replaceToken(ctx context.Context, prefix string) error {
	startTime := time.Now()
	if l.nextToken == "" {
		l.nextToken = prefix + l.runID + rand.Text()
	} else {
		startTime = l.refreshTime // An earlier attempt may have stored it.
	}
	_, err := l.client.SetOwner(ctx, &pb.SetOwnerRequest{Items: []string{l.getKey()}, Owner: l.nextToken, PreviousOwner: l.token})
	if err == nil {
		l.token, l.nextToken, l.refreshTime = l.nextToken, "", startTime
	} else if failure := client.AsError(err); failure.Reason == client.ReasonFailedPrecondition && failure.Metadata["field"] == "items[0]" {
		return errLockLost
	}
	return err
}

// AcquireWithPlan returns a plan of createPlan on whose state no other run of the owner has written. It takes the lock only
// if the plan has writes, an interrupted run has left it held, or the owner has records but no token, which tombstones require.
func (l *Lock) AcquireWithPlan(ctx context.Context, createPlan func() (*Plan, error)) (*Plan, error) {
	for {
		token, err := l.waitForToken(ctx)
		if err != nil {
			return nil, err
		}
		plan, err := createPlan()
		if err != nil || plan.skipsLock {
			return plan, err
		}
		isHeld, lacksToken := strings.HasPrefix(token, heldTokenPrefix), token == "" && plan.UnchangedCount > 0
		if plan.CountWrites() == 0 && !isHeld && !lacksToken {
			return plan, nil
		}
		l.token, l.nextToken = token, ""
		if err := l.replaceToken(ctx, heldTokenPrefix); err == nil {
			l.startHeartbeat(ctx)
			return l.fencePlan(ctx, plan, isHeld, createPlan)
		} else if !errors.Is(err, errLockLost) {
			return nil, fmt.Errorf("no change was sent, because the lock of the owner %q is unavailable: %w", l.owner, err)
		}
	}
}

// fencePlan follows the acquisition. After a takeover it plans again, because the former holder's writes could run until then.
func (l *Lock) fencePlan(ctx context.Context, plan *Plan, isTakeover bool, createPlan func() (*Plan, error)) (_ *Plan, err error) {
	if isTakeover {
		if plan, err = createPlan(); err != nil {
			l.Release(ctx, Result{})
			return nil, err
		}
	}
	if l.isFenced = plan.supportsFence; l.isFenced {
		fence := &pb.Fence{Item: l.getKey(), OwnerPrefix: heldTokenPrefix + l.runID}
		for _, current := range plan.steps {
			for _, planned := range current.writes {
				if planned.write.Fence = fence; planned.marker != nil {
					planned.marker.Fence = fence
				}
			}
		}
	}
	return plan, nil
}

func (l *Lock) startHeartbeat(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	group.Go(func() {
		for wait.Sleep(ctx, heartbeatInterval) == nil {
			_ = l.refreshToken(ctx, 0) // BatchWrite repeats it, and reports the failure.
		}
	})
	l.stopHeartbeat = func() { cancel(); group.Wait() }
}

// refreshToken replaces the token if it is older than maxAge.
func (l *Lock) refreshToken(ctx context.Context, maxAge time.Duration) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if time.Since(l.refreshTime) <= maxAge {
		return nil
	}
	if l.nextToken != "" {
		if err := l.replaceToken(ctx, heldTokenPrefix); err != nil {
			return err
		}
	}
	return l.replaceToken(ctx, heldTokenPrefix)
}

// BatchWrite sends request only while no other run can have taken the lock over.
func (l *Lock) BatchWrite(ctx context.Context, request *pb.BatchWriteRequest) (*pb.BatchWriteResponse, error) {
	if l.stopHeartbeat != nil {
		if err := l.refreshToken(ctx, lockTimeout/2); err != nil {
			return nil, err
		}
	}
	return l.client.BatchWrite(ctx, request)
}

// VerifyHeld follows a plan that has succeeded. Without a fence, it fails if another run has taken over,
// because a delayed batch may have followed that run.
func (l *Lock) VerifyHeld(ctx context.Context) error {
	if l.stopHeartbeat != nil && !l.isFenced && errors.Is(l.refreshToken(ctx, lockTimeout/2), errLockLost) {
		return errors.New("another run of this owner took over during the writes, so the cluster may mix both files; apply the right file again")
	}
	return nil
}

// Release leaves the lock to its timeout if result has a write that may yet succeed, or if the cluster does not answer.
func (l *Lock) Release(ctx context.Context, result Result) {
	if l.stopHeartbeat == nil {
		return
	}
	l.stopHeartbeat()
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), heartbeatInterval)
	defer cancel()
	if !result.HasUnknownOutcome && (l.nextToken == "" || l.replaceToken(ctx, heldTokenPrefix) == nil) {
		_ = l.replaceToken(ctx, releasedTokenPrefix) // The next run takes a held token over.
	}
}
