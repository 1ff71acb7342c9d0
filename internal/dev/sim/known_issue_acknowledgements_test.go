//go:build integration

package sim

import (
	"errors"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
)

// While c1 is down, two voters against two count as a split only after a second.
func TestKnownIssueVoterAcknowledgesAWriteBeforeItFindsASplit(t *testing.T) {
	s, target := newUnverifiedScenario(t, Options{Seed: 1, RetainLog: true})
	s.stopVoters("c1")
	id, _ := model.ParseID(target.GrantId)
	for _, m := range s.getMachines("a2", "b2") {
		m.process.disk.GetMachine().GetIndex().Revoke(id, id.GetIndex())
	}
	renewal := &pb.RenewRequest{OperationId: s.newOperationID(), GrantId: target.GrantId, Ttl: durationpb.New(2 * time.Hour)}
	_, failure := s.writeAndWait(s.getMachine("a1"), &pb.Write{Operation: &pb.Write_Renew{Renew: renewal}})
	s.runFor(1500 * time.Millisecond)
	s.expectSplit(s.getMachines("a1", "b1"), s.getMachines("a2", "b2"))
	testutil.ExpectFailure(t, "only two voters", func() error {
		if failure == nil {
			return errors.New("a1 acknowledged a renewal that only two voters have executed")
		}
		return nil
	})
}

// The voters that still hear the old machine have not heard of its replacement, so they accept its key.
func TestKnownIssueReplacedVoterThatStillRunsCompletesAMajority(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	a1, b1 := s.getMachine("a1"), s.getMachine("b1")
	target := s.requireGrant(a1, time.Hour)
	s.requireWrite(a1, s.newPutOfC1(1))
	s.isolateNodes("a1", "a2")
	s.stageC1(a1, time.Hour)
	_, failure := s.writeAndWait(b1, newRevokeWrite(s.newOperationID(), target.GrantId))
	testutil.ExpectFailure(t, "the replaced c1", func() error {
		if failure == nil {
			return errors.New("b1 acknowledged a revoke that only site b and the replaced c1 have stored")
		}
		return nil
	})
}
