package service

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/writekind"
	"polaris.example/grantd/internal/server/admission"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/wire"
)

// The check index of every replica keeps the replaced actions of an action set for its readers, and no quota counts them.
const (
	// actionRetention is how long the check index can keep a replaced action.
	actionRetention = 2 * time.Minute
	// actionBytes is the memory of an action and its changes, beside its name.
	actionBytes          = 256
	actionBytesPerSecond = 512 << 10
	// actionBurstDuration is the time in which an empty budget becomes full, with 32 MiB.
	actionBurstDuration = 64 * time.Second
)

var errActionLimit = apierror.New(apierror.Overloaded,
	"the caller has put too many actions into action sets; the limit is %d bytes a second, and each action counts %d bytes beside its name",
	actionBytesPerSecond, actionBytes)

// actionLimiter limits the rate at which each caller puts actions into action sets. Its zero value is ready for use.
type actionLimiter struct {
	mutex sync.Mutex
	// fullAt has, for each subject with recent puts, the time at which its budget is full again.
	fullAt map[string]time.Time
	// sweepCount is the size of fullAt at which the full budgets are deleted.
	sweepCount int
}

// chargeCost fails if the budget of subject is empty. Otherwise cost may overdraw it, so that a batch of any size can run.
func (l *actionLimiter) chargeCost(subject string, cost time.Duration, now time.Time) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.fullAt == nil {
		l.fullAt = map[string]time.Time{}
	}
	if len(l.fullAt) > l.sweepCount {
		maps.DeleteFunc(l.fullAt, func(_ string, fullAt time.Time) bool { return fullAt.Before(now) })
		l.sweepCount = 2 * len(l.fullAt)
	}
	used := max(l.fullAt[subject].Sub(now), 0)
	if used >= actionBurstDuration {
		return false
	}
	l.fullAt[subject] = now.Add(used + cost)
	return true
}

func (l *actionLimiter) refundCost(subject string, cost time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if fullAt, exists := l.fullAt[subject]; exists {
		l.fullAt[subject] = fullAt.Add(-cost)
	}
}

// estimateActionCost returns the time in which a budget regains the actions that writes can add, or in which they are freed.
func estimateActionCost(writes []*pb.Write) time.Duration {
	byteCount, previousActions := 0, map[string][]string{}
	for _, write := range writes {
		for step := range writekind.WalkSteps(write) {
			if removal := step.GetRemoveActions(); removal != nil {
				delete(previousActions, removal.Name)
			} else if put := step.GetPutActionSet(); put != nil && !slices.Equal(put.Actions, previousActions[put.Name]) {
				previousActions[put.Name] = put.Actions
				for _, action := range put.Actions {
					byteCount += len(action) + actionBytes
				}
			}
		}
	}
	return min(time.Duration(byteCount)*time.Second/actionBytesPerSecond, actionBurstDuration+actionRetention)
}

// proposeWithinActionLimit is proposeWrites within the caller's limit on actions. An admin is exempt, as from quotas.
func proposeWithinActionLimit(
	ctx context.Context, s *service, caller *wire.Caller, class admission.Class, writes []*pb.Write,
) ([]*pb.WriteResult, error) {
	cost := estimateActionCost(writes)
	if cost == 0 || s.Replica.GetSummary().Access.IsAuthorized(caller, access.ChangeActionSet, access.Cluster) {
		return s.proposeWrites(ctx, caller, class, writes)
	}
	// The charge precedes the proposal, so that concurrent calls cannot each use the whole budget.
	if !s.actions.chargeCost(caller.GetSubject(), cost, time.Now()) {
		return nil, errActionLimit
	}
	results, err := s.proposeWrites(ctx, caller, class, writes)
	if err != nil && slices.Contains([]string{apierror.Overloaded, apierror.ResourcesLow}, apierror.From(err).Reason) {
		s.actions.refundCost(caller.GetSubject(), cost)
	}
	return results, err
}
