//go:build integration

package sim

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/dev/history"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/protocol"
	"polaris.example/grantd/internal/protocol/mirror"
	"polaris.example/grantd/internal/state/queries"
)

// The leader appends the renewal in time, but no other disk completes a sync until the old end has passed.
func TestDelayedRenewalFollowsNoDenial(t *testing.T) {
	for name, isRenewed := range map[string]bool{"renewed": true, "not renewed": false} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, Options{Seed: 1, RetainLog: true, CheckReplicaCount: 1})
			leader, a := s.getLeader(), s.requireAgent("c1", "**")
			query := model.Query{Subject: "user:alice", Action: action, Resource: history.GraphPrefix + "db"}
			target := s.requireWrite(leader, newGrantWrite(s.newOperationID(), query, time.Second)).Grant
			for _, m := range s.getOthers(leader) {
				m.process.minTaskDelay = 1300 * time.Millisecond
				s.scheduleEvent(200*time.Millisecond, func() { m.process.minTaskDelay = 0 })
			}
			request := &pb.RenewRequest{OperationId: s.newOperationID(), GrantId: target.GrantId, Ttl: durationpb.New(time.Hour)}
			if isRenewed {
				s.clients.sendWrite(leader, adminSubject, &pb.Write{Operation: &pb.Write_Renew{Renew: request}}, ignoreWrite)
			}
			replicaCounts, agentCounts := map[pb.Reason]int{}, map[pb.Reason]int{}
			explanationCounts := map[pb.Reason]int{}
			for range 600 {
				s.sendExplain(s.getMachine("c1"), query, func(reason pb.Reason) { explanationCounts[reason]++ })
				s.runFor(5 * time.Millisecond)
				s.clients.sendCheck(s.drawMachine(), query, checkMode(s.random.IntN(int(checkModeCount))), func(check protocol.Check) {
					if replicaCounts[check.Decision.Reason]++; check.Err != nil {
						s.recordFailure("a check failed: %v", check.Err)
					}
				})
				if decision, cause := a.checkLocally(query); cause == mirror.CauseNone {
					agentCounts[decision.Reason]++
				}
			}
			for origin, counts := range map[string]map[pb.Reason]int{
				"the replicas": replicaCounts, "the agent": agentCounts, "Explain": explanationCounts,
			} {
				if counts[pb.Reason_ALLOWED] == 0 || isRenewed && len(counts) > 1 || !isRenewed && counts[pb.Reason_EXPIRED] == 0 {
					t.Errorf("%s answered %v, expected denials only without a renewal", origin, counts)
				}
			}
		})
	}
}

// sendExplain passes the reason of the explained decision to done.
func (s scenario) sendExplain(m *machine, query model.Query, done func(pb.Reason)) {
	var response *pb.ExplainResponse
	p, read := m.process, &protocol.Read{Caller: newCaller(adminSubject)}
	read.Query = func(reader *queries.Reader, interval model.Interval) (err error) {
		request := &pb.CheckRequest{Subject: query.Subject, Action: query.Action, Resource: query.Resource}
		response, err = reader.ExplainCheck(read.Caller, request, interval)
		return err
	}
	p.runCall(&call{wait: &read.Wait, attempt: func() bool {
		isDone := p.node.TryRead(read)
		if isDone && read.Err != nil {
			s.recordFailure("Explain failed: %v", read.Err)
		} else if isDone {
			done(response.Decision.Reason)
		}
		return isDone
	}})
}
