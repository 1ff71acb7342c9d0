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
)

func TestPolicyUnderFaults(t *testing.T) {
	defer func(previous bool) { *hasPolicy = previous }(*hasPolicy)
	*hasPolicy = true
	totals := runSeeds(t, 1, 3)
	for _, name := range []string{
		"check: ALLOWED", "check: DENIED_BY_RULE", "check: CONDITION_FAILED", "check: CONTEXT_MISSING",
		"write: put_deny_rule", "write: delete_deny_rule", "write: put_condition", "write: delete_condition", "write: atomic_write",
	} {
		if totals["group "+name] == 0 {
			t.Errorf("no seed reached %q", "group "+name)
		}
	}
}

// The leader appends the renewal in time, but no other disk completes a sync until the old end has passed.
func TestDelayedRenewalOfAnExemptionFollowsNoDenial(t *testing.T) {
	s := newScenario(t, Options{Seed: 1, RetainLog: true})
	leader, a := s.getLeader(), s.requireAgent("c1", "**")
	query := model.Query{Subject: "user:alice", Action: action, Resource: history.GraphPrefix + "db"}
	s.requireWrite(leader, newGrantWrite(s.newOperationID(), query, time.Hour))
	s.requireTextWrite(adminSubject, `create_group {group: "on-call"}`)
	s.requireTextWrite(adminSubject, `put_deny_rule {name: "freeze" resource: "**" actions: "*" except_groups: "on-call" ttl {seconds: 600}}`)
	membership := s.requireTextWrite(adminSubject, `add_member {group: "on-call" subject: %q ttl {seconds: 1}}`, query.Subject).Membership
	for _, m := range s.getOthers(leader) {
		m.process.minTaskDelay = 1300 * time.Millisecond
		s.scheduleEvent(200*time.Millisecond, func() { m.process.minTaskDelay = 0 })
	}
	request := &pb.RenewRequest{OperationId: s.newOperationID(), MembershipId: membership.MembershipId, Ttl: durationpb.New(time.Hour)}
	s.clients.sendWrite(leader, adminSubject, &pb.Write{Operation: &pb.Write_Renew{Renew: request}}, ignoreWrite)
	counts := map[pb.Reason]int{}
	for range 600 {
		s.runFor(5 * time.Millisecond)
		s.sendExplain(s.getMachine("c1"), query, func(reason pb.Reason) { counts[reason]++ })
		s.clients.sendCheck(s.drawMachine(), query, modeQuorum, func(check protocol.Check) { counts[check.Decision.Reason]++ })
		if decision, cause := a.checkLocally(query); cause == mirror.CauseNone {
			counts[decision.Reason]++
		}
	}
	if counts[pb.Reason_ALLOWED] == 0 || len(counts) > 1 {
		t.Errorf("the answers were %v, expected only ALLOWED", counts)
	}
}

// The history checker judges the checks that race the suspension and the reinstatement.
func TestGrantToEveryoneExcludesASuspendedSubject(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	query := model.Query{Subject: "user:alice", Action: action, Resource: history.GraphPrefix + "db"}
	s.requireTextWrite(adminSubject, `grant {group: "*" resource: %q actions: %q ttl {seconds: 600}}`, query.Resource, action)
	for _, step := range []struct {
		write    string
		expected pb.Reason
	}{{"suspend_subject", pb.Reason_REVOKED}, {"reinstate_subject", pb.Reason_ALLOWED}} {
		for count := range 60 {
			s.scheduleEvent(time.Duration(count)*3*time.Millisecond, func() {
				s.clients.sendCheck(s.drawMachine(), query, modeQuorum, func(protocol.Check) {})
			})
		}
		s.requireTextWrite(adminSubject, `%s {subject: %q}`, step.write, query.Subject)
		for _, m := range s.machines {
			s.expectReason(m, query, step.expected)
		}
	}
}
