package elevation_test

import (
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/statetest"
)

const (
	putEditorSet       = `put_action_set {name: "editor" actions: ["list", "read"]}`
	setExtensionFormat = `request_access {earlier_request_id: %q extend: true}`
)

// requestThroughSet returns a pending request of alice for actions or, without any, for the whole set.
func requestThroughSet(t *testing.T, actions ...string) (*statetest.Fixture, *pb.AccessRequest) {
	f := statetest.NewFixture(t)
	f.RunWrite("admin", putEditorSet)
	f.RunWrite("admin", `create_entitlement {entitlement {name: "docs" resource: "docs/**" action_sets: "editor"
		requesters {subjects: "alice"} approvers {subjects: "bob"} required_approvals: 1}}`)
	write := f.NewRequest("docs")
	write.GetRequestAccess().Actions = actions
	return f, f.ExpectWrite("alice", write, statetest.Succeeded).Request
}

func removeAndAddRead(f *statetest.Fixture) {
	f.RunWrite("admin", `remove_actions {name: "editor" actions: "read"}`)
	f.RunWrite("admin", putEditorSet)
}

func TestPendingRequestRegainsNoRemovedAction(t *testing.T) {
	f, request := requestThroughSet(t)
	removeAndAddRead(f)
	granted := f.ExpectWrite("bob", f.NewApproval(request), statetest.Succeeded).Request
	testutil.RequireEqual(t, "granted actions", strings.Join(granted.Actions, ","), "list")
	f.ExpectStoredCheck("alice", "docs/a", pb.Reason_NO_GRANT)

	f, request = requestThroughSet(t, "read")
	removeAndAddRead(f)
	f.ExpectWrite("bob", f.NewApproval(request), apierror.FailedPrecondition, "action set")
	request = f.ExpectWrite("alice", f.NewRequest("docs"), statetest.Succeeded).Request
	f.RunWrite("admin", putEditorSet)
	f.ExpectWrite("bob", f.NewApproval(request), statetest.Succeeded)
	f.ExpectCheck("alice", "docs/a", pb.Reason_ALLOWED)
}

func TestExtensionListsNoActionThatItsGrantHasLost(t *testing.T) {
	f, request := requestThroughSet(t)
	f.ExpectWrite("bob", f.NewApproval(request), statetest.Succeeded)
	f.AdvanceTime(time.Minute)
	pending := f.RunWrite("alice", setExtensionFormat, request.RequestId).Request
	removeAndAddRead(f)
	f.ExpectWrite("alice", f.ParseWrite(setExtensionFormat, request.RequestId), apierror.FailedPrecondition, `"read"`, "repeat")
	extension := f.ExpectWrite("bob", f.NewApproval(pending), statetest.Succeeded).Request
	testutil.RequireEqual(t, "extended actions", strings.Join(extension.Actions, ","), "list")
	repeated := f.RunWrite("alice", `request_access {earlier_request_id: %q}`, request.RequestId).Request
	f.ExpectWrite("bob", f.NewApproval(repeated), statetest.Succeeded)
	f.ExpectCheck("alice", "docs/a", pb.Reason_ALLOWED)
}
