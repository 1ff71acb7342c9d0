//go:build integration

package sim

import (
	"fmt"
	"testing"

	"google.golang.org/protobuf/encoding/prototext"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/dev/history"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/writekind"
)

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
func TestEveryGrantOfABundleEnds(t *testing.T) {
	const requester, first, second = "user:alice", history.GraphPrefix + "a/logs", history.GraphPrefix + "b/data"
	for _, ending := range []string{"cancellation", "removal from the group"} {
		t.Run(ending, func(t *testing.T) {
			s := newScenario(t, Options{Seed: 1})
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
				t.Fatal(check.Err)
			}
		})
	}
}
