package conditions_test

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/dev/groupload"
	"polaris.example/grantd/internal/dev/history"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/writekind"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/statetest"
)

var subjects = []string{"alice", "bob", "carol"}

// policyRun applies random writes, and compares every way to get an answer with the history checker's model.
type policyRun struct {
	*statetest.Fixture
	recorded *history.History
	agent    *statetest.ScopedCopy
}

func TestRandomPolicyAgreesWithTheReferenceModel(t *testing.T) {
	testutil.SkipInQuickSuite(t)
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 5))
			r := policyRun{Fixture: statetest.NewFixture(t), recorded: history.New(history.Options{})}
			r.agent = r.CopyScope(history.GraphPrefix + "b/**")
			generator := groupload.PolicyGenerator{Generator: groupload.NewGenerator(random, subjects, subjects)}
			reasonCounts := map[pb.Reason]int{}
			for stepIndex := range 1500 {
				r.Now = r.Now.Add(time.Duration(1+random.IntN(60)) * time.Millisecond)
				switch {
				case stepIndex%200 == 199:
					r.Now = r.Now.Add(90 * time.Second) // The index discards replaced versions.
				case stepIndex%700 == 650:
					r.ReopenMachine(state.Options{})
					r.agent = r.CopyScope(history.GraphPrefix + "b/**")
				}
				step := generator.DrawStep()
				if result := r.applyStep(step); result.Error == nil {
					generator.ObserveResult(step.Write, result)
				}
				batch, decisions := make([]model.Query, 4), make([]model.Decision, 4)
				for position := range batch {
					batch[position] = groupload.DrawQuery(random, subjects)
					batch[position].Context = groupload.DrawContext(random)
				}
				r.Machine.GetIndex().DecideBatch(batch, r.Machine.GetSummary().GetHorizon(), r.GetInterval(), decisions)
				for position, decision := range decisions {
					reasonCounts[decision.Reason]++
					r.compareDecisions(batch[position], decision)
				}
				r.compareLookups(batch[0], decisions[0])
			}
			testutil.RequireNoError(t, r.recorded.Verify().Err())
			testutil.RequireEqual(t, "the number of different reasons", len(reasonCounts), 8)
		})
	}
}

func (r policyRun) getCall() history.Call {
	return history.Call{Start: history.Time(r.Now), End: history.Time(r.Now)}
}

func (r policyRun) applyStep(step groupload.Step) *pb.WriteResult {
	_, operationID := writekind.GetRequest(step.Write)
	*operationID = r.NewID()
	caller := cmp.Or(step.Caller, "admin")
	result := r.ApplyWrites(caller, step.Write)[0]
	if result.Error.GetReason() == apierror.Internal {
		r.Fatalf("{%v} failed with %v", step.Write, result.Error)
	}
	r.recorded.RecordWrite(history.Write{Call: r.getCall(), Caller: caller, Request: step.Write, Result: result})
	r.agent.ApplyNewEntries()
	r.Now++
	return result
}

func (r policyRun) compareDecisions(query model.Query, expected model.Decision) {
	horizon, interval, checkIndex := r.Machine.GetSummary().GetHorizon(), r.GetInterval(), r.Machine.GetIndex()
	r.recorded.RecordCheck(&history.Check{
		Call: r.getCall(), Subject: query.Subject, Action: query.Action, Resource: query.Resource, Level: groupload.GetLevel(query.Context),
		Reason: expected.Reason, GrantID: expected.GrantID.String(), ExpiresAt: history.Time(expected.ExpiresAt),
		Index: horizon.Index, Earliest: history.Time(interval.Earliest), Latest: history.Time(interval.Latest),
	})
	testutil.RequireEqual(r, "the single check", checkIndex.Decide(query, horizon, interval).Reason, expected.Reason)
	if r.agent.Scope.ContainsPath(query.Resource) {
		testutil.RequireEqual(r, "the agent's answer", r.agent.Index.Decide(query, horizon, interval).Reason, expected.Reason)
	}
	if horizon.Index--; expected.ChangedIndex <= horizon.Index && model.CompareReasons(expected.Reason, pb.Reason_EXPIRED) < 0 {
		testutil.RequireEqual(r, "the answer before a write that it does not depend on",
			checkIndex.Decide(query, horizon, interval).Reason, expected.Reason)
	}
}

func (r policyRun) compareLookups(query model.Query, decision model.Decision) {
	reader, err := r.Machine.NewReader()
	testutil.RequireNoError(r, err)
	defer reader.Close()
	auditor, fields, isAllowed := statetest.NewCaller("auditor"), query.Context.ToProto(), decision.Reason == pb.Reason_ALLOWED
	explained, explainError := reader.ExplainCheck(auditor,
		&pb.CheckRequest{Subject: query.Subject, Action: query.Action, Resource: query.Resource, Context: fields}, r.GetInterval())
	actions, actionsError := reader.ListActions(auditor,
		&pb.ListActionsRequest{Subject: query.Subject, Resource: query.Resource, Context: fields}, r.GetInterval())
	resources, resourcesError := reader.ListResources(auditor,
		&pb.ListResourcesRequest{Subject: query.Subject, Action: query.Action, Within: query.Resource, Context: fields}, r.GetInterval())
	holders, holdersError := reader.ListSubjects(auditor,
		&pb.ListSubjectsRequest{SubjectPrefix: query.Subject, Action: query.Action, Resource: query.Resource, Context: fields}, r.GetInterval())
	testutil.RequireNoError(r, errors.Join(explainError, actionsError, resourcesError, holdersError))
	testutil.RequireEqual(r, "an allowing candidate",
		slices.ContainsFunc(explained.Candidates, func(c *pb.ExplainedGrant) bool { return c.Reason == pb.Reason_ALLOWED }), isAllowed)
	testutil.RequireEqual(r, "a listed action", slices.Contains(actions.Actions, query.Action), isAllowed)
	testutil.RequireEqual(r, "a listed resource", len(resources.Resources) > 0, isAllowed)
	if !slices.ContainsFunc(holders.Subjects, func(a *pb.Access) bool { return a.Subject == model.EveryoneGroup }) {
		testutil.RequireEqual(r, "a listed subject", len(holders.Subjects) == 1, isAllowed)
	}
}
