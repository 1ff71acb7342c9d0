package grants_test

import (
	"fmt"
	"strings"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/state/tables"
)

// newRevokedShapesFixture returns a state in which suspended delegators have used up the shapes of bob, and a delegation of a new shape.
func newRevokedShapesFixture(t *testing.T) (f *statetest.Fixture, newDelegation func() *pb.Write) {
	const delegationFormat = `delegate {parent_grant_id: %q subject: "bob" resource: "docs/%s" actions: "read"}`
	f = statetest.NewFixture(t)
	var parent *pb.Grant
	for index := range tables.MaxDelegatedShapeCount {
		if index%tables.MaxShapeCountPerIssuer == 0 {
			parent = f.IssueGrant(fmt.Sprint("delegator", index), statetest.LastingTTL)
		}
		f.RunWrite(
			parent.Subject,
			delegationFormat,
			parent.GrantId,
			strings.NewReplacer("0", "x/", "1", "*/").Replace(fmt.Sprintf("%06b*", index)),
		)
		if (index+1)%tables.MaxShapeCountPerIssuer == 0 {
			f.ExpectWrite("admin", f.NewSuspension(parent.Subject), statetest.Succeeded)
		}
	}
	parent = f.IssueGrant("alice", statetest.LastingTTL)
	return f, func() *pb.Write { return f.ParseWrite(delegationFormat, parent.GrantId, "*/logs") }
}

func TestPurgeReleasesTheShapesOfRevokedGrants(t *testing.T) {
	f, newDelegation := newRevokedShapesFixture(t)
	f.FinishPurge()
	f.ExpectWrite("alice", newDelegation(), statetest.Succeeded)
}
