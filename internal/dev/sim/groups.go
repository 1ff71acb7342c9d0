package sim

import (
	"cmp"
	"fmt"
	"io"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/dev/groupload"
	"polaris.example/grantd/internal/model/writekind"
	"polaris.example/grantd/internal/protocol"
)

// RunWithGroups is Run with a second workload on groups, action sets, wildcards and renewals.
func RunWithGroups(seed uint64, trace io.Writer) (Counts, error) {
	return runWithWorkloads(seed, trace, (*workload).startGroups)
}

// RunWithBundles is RunWithGroups with elevations through those groups: bundles, updates, extensions and repetitions.
func RunWithBundles(seed uint64, trace io.Writer) (Counts, error) {
	return runWithWorkloads(seed, trace, (*workload).startBundles)
}

// RunWithPolicy is RunWithGroups with deny rules, conditions and grants to everyone.
func RunWithPolicy(seed uint64, trace io.Writer) (Counts, error) {
	return runWithWorkloads(seed, trace, func(w *workload) {
		generator := &groupload.PolicyGenerator{Generator: groupload.NewGenerator(w.random, groupMembers, groupMembers)}
		w.startGraphWorkload(generator, 30*time.Millisecond)
	})
}

// groupMembers are subjects of the other workloads, whose revocations and suspensions so end memberships too.
var groupMembers = subjects[:3]

type stepGenerator interface {
	DrawStep() groupload.Step
	ObserveResult(write *pb.Write, result *pb.WriteResult)
}

func (w *workload) startGroups() {
	w.startGraphWorkload(groupload.NewGenerator(w.random, groupMembers, groupMembers), 40*time.Millisecond)
}

func (w *workload) startBundles() {
	w.startGraphWorkload(
		&groupload.ElevationGenerator{Generator: groupload.NewGenerator(w.random, groupMembers, groupMembers)},
		20*time.Millisecond,
	)
}

func (w *workload) startGraphWorkload(generator stepGenerator, writeInterval time.Duration) {
	w.runAtRandomIntervals(writeInterval, func() { w.submitGroupStep(generator, generator.DrawStep()) })
	w.runAtRandomIntervals(4*time.Millisecond, func() {
		mode := checkMode(w.random.IntN(int(checkModeCount)))
		m, query := w.drawMachine(), groupload.DrawQuery(w.random, groupMembers)
		if _, hasConditions := generator.(*groupload.PolicyGenerator); hasConditions {
			query.Context = groupload.DrawContext(w.random)
		}
		w.checkAtRandomAgent(query)
		w.clients.sendCheck(m, query, mode, func(check protocol.Check) {
			if check.Err == nil {
				w.counts["group check: "+check.Decision.Reason.String()]++
			}
		})
	})
}

func (w *workload) submitGroupStep(generator stepGenerator, step groupload.Step) {
	_, operationID := writekind.GetRequest(step.Write)
	*operationID = w.newOperationID()
	next := &operation{caller: cmp.Or(step.Caller, adminSubject), request: step.Write, query: step.Query}
	next.onSuccess = func(result *pb.WriteResult) {
		generator.ObserveResult(step.Write, result)
		if w.counts["group write: "+writekind.GetKind(step.Write).Name]++; result.Request == nil &&
			len(result.GetGrant().GetMembershipIds()) > 0 {
			w.counts["group write: delegation by a member"]++
		} else if result.Request != nil &&
			result.Grant != nil {
			w.counts[fmt.Sprint("group write: elevation, extension=", result.Request.ExtendedRequestId != "")]++
			// No run has the 1,024 requests of one group beyond which a path is fixed. A fixed path has other rules in the history checker.
			if len(result.Grant.MembershipIds) > 0 && w.options.MaxFormat == 0 {
				w.recordFailure("request %s has a fixed path, expected a replaceable one", result.Request.RequestId)
			}
		}
	}
	w.operations = append(w.operations, next)
	w.sendOperation(next, w.drawMachine())
}
