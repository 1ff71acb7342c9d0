package sim

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
)

func TestReplicaWithOtherOutcomesStopsAndRejoins(t *testing.T) {
	for _, isLeader := range []bool{false, true} {
		s := newScenario(t, Options{Seed: 1})
		damaged := s.getLeader()
		if !isLeader {
			damaged = s.getOthers(damaged)[0]
		}
		intact := s.getOthers(damaged)
		s.requireGrant(damaged, time.Hour)
		query := model.Query{Subject: "user:bob", Action: action, Resource: "db/staging"}
		target := s.requireWrite(damaged, newGrantWrite(s.newOperationID(), query, time.Hour)).Grant
		id, _ := model.ParseID(target.GrantId)
		// With this damage, the replica refuses a renewal that the others execute.
		damaged.process.disk.GetMachine().GetIndex().Revoke(id, id.GetIndex())
		damaged.process.isStateDamaged = true
		renewal := &pb.RenewRequest{OperationId: s.newOperationID(), GrantId: target.GrantId, Ttl: durationpb.New(2 * time.Hour)}
		s.requireWrite(intact[0], &pb.Write{Operation: &pb.Write_Renew{Renew: renewal}})
		s.runFor(time.Second)
		if damaged.process != nil {
			t.Fatalf("%s still runs with a damaged state", damaged.name)
		}
		damaged.startProcess()
		s.requireReady(s.machines...)
		s.expectReasonAt(s.machines, pb.Reason_ALLOWED)
	}
}
