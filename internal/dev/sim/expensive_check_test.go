package sim

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol"
	"polaris.example/grantd/internal/state/index"
)

// addRevokedDelegations makes the first check of productionQuery at each replica expensive.
func (s scenario) addRevokedDelegations(m *machine) {
	parentWrite := newGrantWrite(
		s.newOperationID(),
		model.Query{Subject: adminSubject, Action: action, Resource: productionQuery.Resource},
		time.Hour,
	)
	parentWrite.GetGrant().DelegationDepth = 1
	parent := s.requireWrite(m, parentWrite).Grant
	var writes []*pb.Write
	for range 4 * index.StepsPerSlice {
		writes = append(writes, &pb.Write{Operation: &pb.Write_Delegate{Delegate: &pb.DelegateRequest{
			OperationId: s.newOperationID(), ParentGrantId: parent.GrantId, Subject: productionQuery.Subject,
			Actions: []string{action}, Resource: productionQuery.Resource, Ttl: durationpb.New(time.Minute),
		}}})
	}
	isAcknowledged := false
	m.process.node.Submit(
		newCaller(adminSubject),
		writes,
		func(_ []*pb.WriteResult, failure *apierror.Error) { isAcknowledged = failure == nil },
	)
	if !s.runUntil(10*time.Second, func() bool { return isAcknowledged }) {
		s.t.Fatal("the delegations were not acknowledged")
	}
	s.requireRevoke(m, parent)
}

func TestExpensiveCheckOutlastsItsLease(t *testing.T) {
	const searchDuration = 3 * time.Second
	for name, test := range map[string]struct {
		ttl        time.Duration
		isIsolated bool
		expected   pb.Reason
	}{
		"the grant stays valid":  {ttl: time.Hour, expected: pb.Reason_ALLOWED},
		"the grant expires":      {ttl: searchDuration - time.Second, expected: pb.Reason_EXPIRED},
		"the replica is cut off": {ttl: searchDuration - time.Second, isIsolated: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, Options{Seed: 1, RetainLog: true})
			m := s.getMachine("c1")
			s.addRevokedDelegations(m)
			s.requireGrant(m, test.ttl)
			s.runFor(500 * time.Millisecond)
			batch := &protocol.CheckBatch{Caller: newCaller(adminSubject), Checks: []protocol.Check{{Query: productionQuery}}}
			if m.process.node.TryChecks(batch) || !batch.Wait.IsExpensive() {
				t.Fatalf("the first attempt gave %+v, expected it to exceed the budget", batch.Checks[0])
			}

			if test.isIsolated {
				s.isolateNodes(m.name)
			}
			remainingDuration := searchDuration
			batch.Yield = func() bool {
				s.runFor(remainingDuration)
				remainingDuration = 0
				return true
			}
			// Only a decision that the time has outdated needs a second search.
			if !m.process.node.TryChecks(batch) && test.expected == pb.Reason_EXPIRED {
				m.process.node.TryChecks(batch)
			}
			if check := batch.Checks[0]; !check.Decided || check.Decision.Reason != test.expected || (check.Err != nil) != test.isIsolated {
				t.Errorf("the expensive check gave %+v, expected %s", check, test.expected)
			}
			if count := m.getStatus().QuorumCheckCount; count != 0 {
				t.Errorf("quorum_check_count is %d, expected 0 for a check that began under a lease", count)
			}
		})
	}
}
