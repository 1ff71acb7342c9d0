package grants_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/state/tables"
)

// newRevokedShapesFixture returns a state in which removed delegators have given bob shapeCount shapes, and a delegation of a new shape.
func newRevokedShapesFixture(
	t *testing.T, shapeCount int, newRemoval func(f *statetest.Fixture, subject string) *pb.Write,
) (f *statetest.Fixture, newDelegation func() *pb.Write) {
	const delegationFormat = `delegate {parent_grant_id: %q subject: "bob" resource: "docs/%s" actions: "read"}`
	f = statetest.NewFixture(t)
	var parent *pb.Grant
	for index := range shapeCount {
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
			f.ExpectWrite("admin", newRemoval(f, parent.Subject), statetest.Succeeded)
		}
	}
	parent = f.IssueGrant("alice", statetest.LastingTTL)
	return f, func() *pb.Write { return f.ParseWrite(delegationFormat, parent.GrantId, "*/logs") }
}

func TestPurgeReleasesTheShapesOfRevokedGrants(t *testing.T) {
	f, newDelegation := newRevokedShapesFixture(t, tables.MaxDelegatedShapeCount, (*statetest.Fixture).NewRevokeSubject)
	f.FinishPurge()
	f.ExpectWrite("alice", newDelegation(), statetest.Succeeded)
}

func TestSuspensionFreesALimitedNumberOfShapesAtOnce(t *testing.T) {
	for shapeCount, expected := range map[int]string{
		tables.MaxDelegatedShapeCount: statetest.Succeeded, 2 * tables.MaxDelegatedShapeCount: apierror.LimitExceeded,
	} {
		f, newDelegation := newRevokedShapesFixture(t, shapeCount, (*statetest.Fixture).NewSuspension)
		f.ExpectWrite("alice", newDelegation(), expected)
		f.RunWrite("admin", `grant {subject: "bob" resource: "*/logs" actions: "read" ttl {seconds: 60}}`)
		f.ExpectCheck("bob", "any/logs", pb.Reason_ALLOWED)
		f.FinishPurge()
		f.ExpectWrite("alice", newDelegation(), statetest.Succeeded)
	}
}

func TestShapesOfEndedGrantsAreFreeAtOnce(t *testing.T) {
	f, newDelegation := newRevokedShapesFixture(t, tables.MaxDelegatedShapeCount, (*statetest.Fixture).NewRevokeSubject)
	f.ExpectWrite("alice", newDelegation(), statetest.Succeeded)
}

func TestOneDelegatorHasABoundedNumberOfEndedShapes(t *testing.T) {
	for format, endedCount := range map[migration.Format]int{migration.Format4: 0, migration.Format5: tables.MaxEndedShapeCountPerIssuer} {
		f := statetest.NewFixtureOfFormat(t, format)
		parent := f.IssueGrant("alice", statetest.LastingTTL)
		newDelegation := func(index int) *pb.Write {
			return f.ParseWrite(`delegate {parent_grant_id: %q subject: "bob" resource: "docs/%s" actions: "read" ttl {seconds: 5}}`,
				parent.GrantId, strings.NewReplacer("0", "x/", "1", "*/").Replace(fmt.Sprintf("%06b*", index)))
		}
		maxCount := tables.MaxShapeCountPerIssuer + endedCount
		for index := range maxCount {
			if delegated := f.ExpectWrite("alice", newDelegation(index), statetest.Succeeded).Grant; index%2 == 0 {
				f.ExpectWrite("alice", f.NewRevoke(delegated), statetest.Succeeded)
			} else {
				f.AdvanceTime(6 * time.Second)
			}
		}
		f.ExpectWrite("alice", newDelegation(maxCount), apierror.LimitExceeded)
	}
}
