package service

import (
	"context"
	"fmt"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/writekind"
	"polaris.example/grantd/internal/server/admission"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/wire"
)

// proposalReplica answers each proposal with err, or with a success for each write.
type proposalReplica struct {
	Replica
	summary *tables.Summary
	err     error
}

func (r *proposalReplica) GetSummary() *tables.Summary { return r.summary }

func (r *proposalReplica) Write(_ context.Context, _ *wire.Caller, writes []*pb.Write) ([]*pb.WriteResult, error) {
	return make([]*pb.WriteResult, len(writes)), r.err
}

// newActionSetPuts returns writes that give one set versionCount lists of 256 actions in turn.
func newActionSetPuts(writeCount, versionCount int) (writes []*pb.Write) {
	for index := range writeCount {
		put := &pb.ActionSetRequest{Name: "acme.set"}
		for actionIndex := range 256 {
			put.Actions = append(put.Actions, fmt.Sprint(index%versionCount, ".", actionIndex))
		}
		writes = append(writes, &pb.Write{Operation: &pb.Write_PutActionSet{PutActionSet: put}})
	}
	return writes
}

func TestReplacedActionsAreLimitedForEachCaller(t *testing.T) {
	const callCount = 10
	summary := statetest.NewFixture(t).Machine.GetSummary()
	replacements := newActionSetPuts(900, 2)
	testutil.RunInBubble(t, func(t *testing.T) {
		replica := &proposalReplica{summary: summary}
		s := &service{Options: Options{Replica: replica}}
		countProposals := func(subject string, writes []*pb.Write) (proposalCount int) {
			for range callCount {
				if _, err := proposeWithinActionLimit(t.Context(), s, statetest.NewCaller(subject), admission.Write, writes); err == nil {
					proposalCount++
				} else {
					testutil.RequireEqual(t, "reason", apierror.From(err).Reason, apierror.Overloaded)
				}
			}
			return proposalCount
		}
		testutil.RequireEqual(t, "replacements", countProposals("acme", replacements), 1)
		removal := &pb.Write{Operation: &pb.Write_RemoveActions{RemoveActions: replacements[0].GetPutActionSet()}}
		testutil.RequireEqual(t, "removals", countProposals("acme", []*pb.Write{removal}), callCount)
		testutil.RequireEqual(t, "equal puts of another caller", countProposals("other", newActionSetPuts(900, 1)), callCount)
		testutil.RequireEqual(t, "replacements of an admin", countProposals("admin", replacements), callCount)
		time.Sleep(actionRetention)
		replica.err = apierror.New(apierror.Overloaded, "the queue is full")
		testutil.RequireEqual(t, "replacements that the leader refuses", countProposals("acme", replacements), 0)
		replica.err = nil
		testutil.RequireEqual(t, "later replacements", countProposals("acme", replacements), 1)
	})
}

func TestPutOfAnActionSetNeedsTheReserves(t *testing.T) {
	testutil.RequireEqual(t, "AddsGrant", writekind.AddsGrant(newActionSetPuts(1, 1)[0]), true)
}
