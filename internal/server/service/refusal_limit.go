package service

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/writekind"
	"polaris.example/grantd/internal/server/admission"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/wire"
)

// A write that is refused, matches nothing or repeats an earlier one is charged to no quota, but takes log space.
// journal/decisions/state-bounds.md has the alternatives to this rate limit.
const (
	refusalBurstBytes     = 16 << 20
	refusalBytesPerSecond = 8 << 10
	// outcomeBytes is charged for each write beside its encoding, and beside the access request in its result.
	outcomeBytes = 256
	// singleWritesPerSecond pass beyond the limit, so that the caller can still revoke.
	singleWritesPerSecond = 10
	// A single write counts once more for each singleWriteBytes that it is charged.
	singleWriteBytes = 2 << 10
)

var errRefusalLimit = apierror.New(apierror.Overloaded,
	"too many writes of the caller were refused, matched nothing or were retries; for now it may send no batch, and %d single writes a second",
	singleWritesPerSecond)

// refusalKey has the class, so that a caller's refused grants never delay its revocations.
type refusalKey struct {
	subject string
	class   admission.Class
}

type refusalBudget struct{ refusedBytes, singleWrites *rate.Limiter }

// refusalLimiter has token buckets for the callers with recent refusals. Its zero value is ready for use.
type refusalLimiter struct {
	mutex   sync.Mutex
	budgets map[refusalKey]refusalBudget
	// sweepCount is the size of budgets at which the full ones are deleted.
	sweepCount int
}

// allowWrites is false while the budget is overdrawn, except for some single writes.
func (l *refusalLimiter) allowWrites(key refusalKey, writeCount int, now time.Time) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	budget, exists := l.budgets[key]
	return !exists || budget.refusedBytes.TokensAt(now) > 0 || writeCount == 1 && budget.singleWrites.AllowN(now, 1)
}

func (l *refusalLimiter) chargeBytes(key refusalKey, writeCount, byteCount int, now time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.budgets == nil {
		l.budgets = map[refusalKey]refusalBudget{}
	}
	if len(l.budgets) > l.sweepCount {
		maps.DeleteFunc(l.budgets, func(_ refusalKey, b refusalBudget) bool { return b.refusedBytes.TokensAt(now) >= refusalBurstBytes })
		l.sweepCount = 2 * len(l.budgets)
	}
	budget, exists := l.budgets[key]
	if !exists {
		budget.refusedBytes = rate.NewLimiter(refusalBytesPerSecond, refusalBurstBytes)
		budget.singleWrites = rate.NewLimiter(singleWritesPerSecond, singleWritesPerSecond)
		l.budgets[key] = budget
	}
	if budget.refusedBytes.TokensAt(now) <= 0 && writeCount == 1 {
		for range byteCount / singleWriteBytes {
			budget.singleWrites.ReserveN(now, 1)
		}
	}
	budget.refusedBytes.ReserveN(now, min(byteCount, refusalBurstBytes))
}

// countRefusedBytes leaves out the failures that are the cluster's, such as a missing clock.
// previousIndex was applied before the proposal of writes, so a result at or below it answers a retry.
func countRefusedBytes(writes []*pb.Write, results []*pb.WriteResult, previousIndex uint64) (byteCount int) {
	for index, result := range results {
		failure := apierror.FromProto(result.GetError())
		switch write := writes[index]; {
		case failure != nil && !failure.IsRetryable(), result.GetRemoval() != nil && !result.GetRemoval().GetMatched():
			byteCount += write.SizeVT() + result.GetRequest().SizeVT() + outcomeBytes
		case result.GetIndex() != 0 && result.GetIndex() <= previousIndex:
			// A retry takes log space again, but leaves no outcome.
			byteCount += write.SizeVT()
		case len(result.GetResults()) > 0:
			byteCount += countRefusedSteps(write.GetAtomicWrite(), result.Results)
		}
	}
	return byteCount
}

// countRefusedSteps takes a successful atomic write. If none of its steps has matched, it also counts its preconditions.
func countRefusedSteps(atomic *pb.AtomicWriteRequest, results []*pb.WriteResult) (byteCount int) {
	byteCount = countRefusedBytes(writekind.ListAtomicWrites(atomic), results, 0)
	if !slices.ContainsFunc(results, func(result *pb.WriteResult) bool { return result.Removal == nil || result.Removal.Matched }) {
		for _, precondition := range atomic.GetPreconditions() {
			byteCount += precondition.SizeVT()
		}
	}
	return byteCount
}

// proposeWrites runs valid writes within the caller's limit on refusals. The roles whose writes have no quota are exempt.
func (s *service) proposeWrites(
	ctx context.Context, caller *wire.Caller, class admission.Class, writes []*pb.Write,
) ([]*pb.WriteResult, error) {
	summary := s.Replica.GetSummary()
	hasStarted := model.Time(caller.GetNotBeforeUnixNanos()) <= summary.Floor
	if hasStarted && summary.Access.IsAuthorized(caller, access.ExceedRefusalLimit, access.Cluster) {
		return s.Replica.Write(ctx, caller, writes)
	}
	key := refusalKey{caller.GetSubject(), class}
	if !s.refusals.allowWrites(key, len(writes), time.Now()) {
		return nil, errRefusalLimit
	}
	if class == admission.Urgent {
		// The disk reserve does not stop revocations, so they are charged even if the caller has gone. The replica has its own timeout.
		ctx = context.WithoutCancel(ctx)
	}
	results, err := s.Replica.Write(ctx, caller, writes)
	if byteCount := countRefusedBytes(writes, results, summary.Index); byteCount > 0 {
		// Each proposal carries its caller, whose groups can be far larger than outcomeBytes.
		for _, group := range caller.GetGroups() {
			byteCount += len(group)
		}
		s.refusals.chargeBytes(key, len(writes), byteCount, time.Now())
	}
	return results, err
}
