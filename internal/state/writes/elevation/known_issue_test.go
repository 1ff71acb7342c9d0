package elevation_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/statetest"
)

func TestKnownIssueEmptyActionsOverProtobufRequestEverything(t *testing.T) {
	f := statetest.NewFixture(t)
	f.ExpectWrite("admin", f.NewEntitlement("docs", 0), statetest.Succeeded)
	sent, received := f.NewRequest("docs"), &pb.Write{}
	sent.GetRequestAccess().Actions = []string{}
	encoded, err := proto.Marshal(sent)
	testutil.RequireNoError(t, errors.Join(err, proto.Unmarshal(encoded, received)))
	testutil.ExpectFailure(t, "an empty list was granted", func() error {
		if state.ValidateWrite(received) != nil {
			return nil
		}
		if granted := f.ApplyWrites("alice", received)[0].Grant; granted != nil {
			return fmt.Errorf("an empty list was granted %q", granted.Actions)
		}
		return nil
	})
}

func TestKnownIssueLeavingOneOfTwoTeamsEndsRequestedAccess(t *testing.T) {
	f := statetest.NewFixture(t)
	f.RunWrite("admin", `create_group {group: "engineers"}`)
	for index, team := range []string{"dba", "sre"} {
		f.RunWrite("admin", `create_group {group: %q}`, team)
		f.RunWrite("admin", `add_member {group: "engineers" member_group: %q ttl {seconds: 86400}}`, team)
		f.RunWrite("admin", `add_member {group: %q subject: "alice" ttl {seconds: %d}}`, team, 7200*(index+1))
	}
	f.RunWrite("admin", `create_entitlement {entitlement {name: "db" requesters {stored_groups: "engineers"} resource: "db" actions: "read"}}`)
	f.ExpectWrite("alice", f.NewRequest("db"), statetest.Succeeded)
	f.ExpectCheck("alice", "db", pb.Reason_ALLOWED)
	f.RunWrite("admin", `remove_member {group: "sre" subject: "alice"}`)
	testutil.ExpectFailure(t, "a remaining member is denied", func() error {
		if reason := f.DecideCheck("alice", "db").Reason; reason != pb.Reason_ALLOWED {
			return fmt.Errorf("a remaining member is denied with %s", reason)
		}
		return nil
	})
}

func TestKnownIssueExtensionWithoutBreakGlassDropsTheFirstMessage(t *testing.T) {
	f := statetest.NewFixture(t)
	entitlement := f.RunWrite("admin", `create_entitlement {entitlement {name: "db" requesters {subjects: "ann"} resource: "db" actions: "read"
		break_glass: true max_ttl {seconds: 28800}}}`).Entitlement
	first := f.RunWrite("ann", `request_access {entitlement: "db" justification: "x" ttl {seconds: 900}}`).Request
	f.ExpectWrite("admin", f.NewUpdate(entitlement, func(updated *pb.Entitlement) { updated.BreakGlass = false }), statetest.Succeeded)
	f.RunWrite("ann", `request_access {earlier_request_id: %q extend: true ttl {seconds: 28800}}`, first.RequestId)
	f.AdvanceTime(4 * time.Hour)
	f.ExpectCheck("ann", "db", pb.Reason_ALLOWED)
	due, err := f.NewReader().ListUnnotifiedRequests(10, func(string) bool { return true })
	testutil.RequireNoError(t, err)
	testutil.ExpectFailure(t, "no message is due", func() error {
		if len(due) == 0 {
			return errors.New("no message is due for access that still runs")
		}
		return nil
	})
}
