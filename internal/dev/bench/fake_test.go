package bench

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/model/apierror"
)

// fakeTarget is a serial, in-memory service with switchable defects.
type fakeTarget struct {
	ignoresRevokes bool
	// dropsResponses loses the first response of every third single write, after the write took effect.
	dropsResponses bool
	refusesChecks  bool
	// overloadsWrites loses the first attempt of every single write before it takes effect, and refuses the second.
	// A batch that repeats such a write is refused for its order.
	overloadsWrites bool
	// shedsBatchItems refuses the first attempt of every second write in a batch.
	shedsBatchItems bool
	attemptCounts   map[string]int

	mutex     sync.Mutex
	index     uint64
	bySubject map[string][]*pb.Grant
	byID      map[string]*pb.Grant
	outcomes  map[string]*pb.WriteResult
}

func newFakeTarget() *fakeTarget {
	return &fakeTarget{
		bySubject: map[string][]*pb.Grant{}, byID: map[string]*pb.Grant{}, outcomes: map[string]*pb.WriteResult{},
		attemptCounts: map[string]int{},
	}
}

func (f *fakeTarget) GetSites() []Site                                  { return []Site{{"a", 2, 0}, {"b", 1, 0}} }
func (f *fakeTarget) GetCaller() string                                 { return "admin" }
func (f *fakeTarget) SampleServers(context.Context) []ServerSample      { return nil }
func (f *fakeTarget) NewWriter(context.Context, string) (Writer, error) { return f, nil }
func (f *fakeTarget) Close() error                                      { return nil }

func (f *fakeTarget) NewChecker(context.Context, string, Interface) (Checker, error) { return f, nil }

func (f *fakeTarget) getRevokedIndex(g *pb.Grant) uint64 {
	if parent := f.byID[g.ParentGrantId]; parent != nil && parent.RevokedIndex != 0 &&
		(g.RevokedIndex == 0 || parent.RevokedIndex < g.RevokedIndex) {
		return parent.RevokedIndex
	}
	return g.RevokedIndex
}

// CheckAsync relies on the workload, in which at most one grant matches a check.
func (f *fakeTarget) CheckAsync(query client.Query, done func(client.Decision, error)) {
	if f.refusesChecks {
		done(client.Decision{}, apierror.New(apierror.NoQuorum, "refused"))
		return
	}
	f.mutex.Lock()
	now := time.Now()
	decision := client.Decision{Reason: pb.Reason_NO_GRANT, Index: f.index, Earliest: now, Latest: now}
	for _, g := range f.bySubject[query.Subject] {
		root, isSubtree := strings.CutSuffix(g.Resource, "**")
		if (query.Resource != root && (!isSubtree || !strings.HasPrefix(query.Resource, root))) ||
			(g.Actions[0] != "*" && !slices.Contains(g.Actions, query.Action)) {
			continue
		}
		decision.GrantID, decision.ExpiresAt = g.GrantId, g.ExpiresAt.AsTime()
		switch {
		case f.getRevokedIndex(g) != 0:
			decision.Reason = pb.Reason_REVOKED
		case now.Before(decision.ExpiresAt):
			decision.Allowed, decision.Reason = true, pb.Reason_ALLOWED
		default:
			decision.Reason = pb.Reason_EXPIRED
		}
	}
	f.mutex.Unlock()
	done(decision, nil)
}

func (f *fakeTarget) GetGrant(_ context.Context, request *pb.GetGrantRequest) (*pb.GetGrantResponse, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	g := proto.CloneOf(f.byID[request.GrantId])
	g.RevokedIndex = f.getRevokedIndex(g)
	return &pb.GetGrantResponse{Grant: g}, nil
}

func (f *fakeTarget) Write(_ context.Context, writes []*pb.Write) (results []*pb.WriteResult, err error) {
	defer time.Sleep(20 * time.Millisecond) // the write stays in flight, so that checks can contend with it
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, write := range writes {
		id := write.GetGrant().GetOperationId() + write.GetDelegate().GetOperationId() + write.GetRevoke().GetOperationId() +
			write.GetRevokeSubject().GetOperationId()
		if failure := f.findOverloadFailure(id, len(writes)); failure != nil {
			return nil, failure
		}
		if f.shedsBatchItems && len(results)%2 == 1 && f.attemptCounts["shed "+id] == 0 {
			f.attemptCounts["shed "+id]++
			results = append(results, &pb.WriteResult{Error: apierror.New(apierror.Overloaded, "shed").ToProto()})
			continue
		}
		if f.outcomes[id] == nil {
			f.outcomes[id] = f.applyWrite(write)
			if f.dropsResponses && len(writes) == 1 && f.index%3 == 0 {
				return nil, apierror.New(apierror.OutcomeUnknown, "response dropped")
			}
		}
		results = append(results, f.outcomes[id])
	}
	return results, nil
}

func (f *fakeTarget) findOverloadFailure(operationID string, batchSize int) error {
	switch {
	case batchSize > 1 && f.attemptCounts[operationID] > 0:
		return apierror.New(apierror.FailedPrecondition, "a later write of the batch has already run")
	case batchSize > 1 || !f.overloadsWrites:
		return nil
	}
	switch f.attemptCounts[operationID]++; f.attemptCounts[operationID] {
	case 1:
		return apierror.New(apierror.OutcomeUnknown, "timed out")
	case 2:
		return apierror.New(apierror.Overloaded, "the queue is full")
	}
	return nil
}

func (f *fakeTarget) applyWrite(write *pb.Write) *pb.WriteResult {
	f.index++
	result := &pb.WriteResult{Index: f.index, TimeFloor: timestamppb.Now()}
	g := &pb.Grant{GrantId: fmt.Sprint(f.index), NotBefore: result.TimeFloor, Issuer: f.GetCaller(), CreatedIndex: f.index}
	switch root, child := write.GetGrant(), write.GetDelegate(); {
	case root != nil:
		g.Subject, g.Resource, g.Actions, g.DelegationDepth = root.Subject, root.Resource, root.Actions, root.DelegationDepth
		g.ExpiresAt = timestamppb.New(g.NotBefore.AsTime().Add(root.Ttl.AsDuration()))
	case child != nil:
		parent := f.byID[child.ParentGrantId]
		if parent.RevokedIndex != 0 {
			return &pb.WriteResult{Error: apierror.New(apierror.ParentInactive, "revoked").ToProto()}
		}
		g.Subject, g.Resource, g.Actions, g.ParentGrantId = child.Subject, child.Resource, child.Actions, parent.GrantId
		g.ExpiresAt = cmp.Or(child.ExpiresAt, parent.ExpiresAt)
	default:
		for _, target := range append([]*pb.Grant{f.byID[write.GetRevoke().GetGrantId()]},
			f.bySubject[write.GetRevokeSubject().GetSubject()]...) {
			if target != nil && target.RevokedIndex == 0 && !f.ignoresRevokes {
				target.RevokedIndex = f.index
			}
		}
		return result
	}
	f.byID[g.GrantId], f.bySubject[g.Subject] = g, append(f.bySubject[g.Subject], g)
	result.Grant = proto.CloneOf(g)
	return result
}
