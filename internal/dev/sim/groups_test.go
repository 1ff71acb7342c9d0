//go:build integration

package sim

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/types/known/durationpb"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/dev/history"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/writekind"
	"polaris.example/grantd/internal/protocol"
	"polaris.example/grantd/internal/protocol/mirror"
	"polaris.example/grantd/internal/state/queries"

	pb "polaris.example/grantd/api/grantdv1"
)

func TestGroupsUnderFaults(t *testing.T) {
	defer func(previous bool) { *hasGroups = previous }(*hasGroups)
	*hasGroups = true
	totals := runSeeds(t, 1, 3)
	for _, name := range []string{
		"check: ALLOWED", "check: REVOKED", "check: EXPIRED", "check: NO_GRANT",
		"write: remove_member", "write: renew", "write: remove_actions", "write: delegation by a member",
	} {
		if totals["group "+name] == 0 {
			t.Errorf("no seed reached %q", "group "+name)
		}
	}
}

func TestBundlesUnderFaults(t *testing.T) {
	defer func(previous bool) { *hasBundles = previous }(*hasBundles)
	*hasBundles = true
	totals := runSeeds(t, 1, 3)
	for _, name := range []string{"update_entitlement", "approve_request", "elevation, extension=false", "elevation, extension=true"} {
		if totals["group write: "+name] == 0 {
			t.Errorf("no seed reached %q", "group write: "+name)
		}
	}
}

// requireTextWrite sends a write in the text format, and adds its operation ID.
func (s scenario) requireTextWrite(caller, format string, arguments ...any) (result *pb.WriteResult) {
	s.t.Helper()
	write := &pb.Write{}
	testutil.RequireNoError(s.t, prototext.Unmarshal(fmt.Appendf(nil, format, arguments...), write))
	_, operationID := writekind.GetRequest(write)
	*operationID = s.newOperationID()
	var failure *apierror.Error
	s.clients.sendWrite(s.machines[0], caller, write, func(value *pb.WriteResult, err *apierror.Error) { result, failure = value, err })
	s.runUntil(2*callTimeout, func() bool { return result != nil || failure != nil })
	if failure != nil {
		s.t.Fatalf("write {%v}: %v", write, failure)
	}
	return result
}

// Only the history checker judges the checks after the ending, so the mutants of this scenario test it too.
func TestElevationEndsWithItsLastPath(t *testing.T) {
	const requester, resource = "user:alice", history.GraphPrefix + "a/logs"
	s, teams := newScenario(t, Options{Seed: 1}), []string{"sre", "dba"}
	for index, team := range teams {
		s.requireTextWrite(adminSubject, `create_group {group: %q}`, team)
		s.requireTextWrite(adminSubject, `add_member {group: %q subject: %q ttl {seconds: %d}}`, team, requester, 600-100*index)
	}
	entitlement := s.requireTextWrite(adminSubject, `create_entitlement {reason: %q entitlement {
		name: "logs" requesters {stored_groups: ["dba", "sre"]} max_ttl {seconds: 60} resource: %q actions: "read"
	}}`, history.GraphReason, resource).Entitlement
	s.requireTextWrite(requester, `request_access {entitlement: %q justification: %q ttl {seconds: 60}}`,
		entitlement.EntitlementId, history.GraphReason)
	for _, team := range teams {
		s.requireTextWrite(adminSubject, `remove_member {group: %q subject: %q}`, team, requester)
		// The history checker judges the answer.
		query := model.Query{Subject: requester, Action: "read", Resource: resource}
		if check := s.checkAndWait(s.machines[1], query, modeQuorum); check.Err != nil {
			t.Fatal(check.Err)
		}
	}
}

func TestElevationIsShortenedToItsRemainingPath(t *testing.T) {
	const requester, resource = "user:alice", history.GraphPrefix + "a/logs"
	s := newScenario(t, Options{Seed: 1})
	for index, team := range []string{"sre", "dba"} {
		s.requireTextWrite(adminSubject, `create_group {group: %q}`, team)
		s.requireTextWrite(adminSubject, `add_member {group: %q subject: %q ttl {seconds: %d}}`, team, requester, 600-595*index)
	}
	entitlement := s.requireTextWrite(adminSubject, `create_entitlement {reason: %q entitlement {
		name: "logs" requesters {stored_groups: ["dba", "sre"]} max_ttl {seconds: 60} resource: %q actions: "read"
	}}`, history.GraphReason, resource).Entitlement
	s.requireTextWrite(requester, `request_access {entitlement: %q justification: %q ttl {seconds: 60}}`,
		entitlement.EntitlementId, history.GraphReason)
	s.requireTextWrite(adminSubject, `remove_member {group: "sre" subject: %q}`, requester)
	for range 2 {
		// The history checker judges the answer.
		query := model.Query{Subject: requester, Action: "read", Resource: resource}
		if check := s.checkAndWait(s.machines[1], query, modeQuorum); check.Err != nil {
			t.Fatal(check.Err)
		}
		s.runFor(6 * time.Second)
	}
}

func TestEveryGrantOfABundleEnds(t *testing.T) {
	const requester, first, second = "user:alice", history.GraphPrefix + "a/logs", history.GraphPrefix + "b/data"
	for _, ending := range []string{"cancellation", "removal from the group"} {
		// The path of an elevation is fixed in format 4, and replaceable from format 5 on.
		runInServingFormats(t, func(s scenario) {
			s.requireTextWrite(adminSubject, `create_group {group: "oncall"}`)
			s.requireTextWrite(adminSubject, `add_member {group: "oncall" subject: %q ttl {seconds: 600}}`, requester)
			entitlement := s.requireTextWrite(adminSubject, `create_entitlement {reason: %q entitlement {
				name: "bundle" requesters {stored_groups: "oncall"} max_ttl {seconds: 60}
				resource: %q actions: "read" additional_resources {resource: %q actions: "read"}
			}}`, history.GraphReason, first, second).Entitlement
			request := s.requireTextWrite(requester, `request_access {entitlement: %q justification: %q ttl {seconds: 60}}`,
				entitlement.EntitlementId, history.GraphReason).Request
			query := model.Query{Subject: requester, Action: "read", Resource: second}
			s.expectReason(s.machines[0], query, pb.Reason_ALLOWED)
			if ending == "cancellation" {
				s.requireTextWrite(requester, `cancel_request {request_id: %q reason: %q}`, request.RequestId, history.GraphReason)
			} else {
				s.requireTextWrite(adminSubject, `remove_member {group: "oncall" subject: %q}`, requester)
			}
			if check := s.checkAndWait(s.machines[1], query, modeQuorum); check.Err != nil {
				s.t.Fatalf("after the %s: %v", ending, check.Err)
			}
		})
	}
}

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
