package state_test

import (
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/wire"
)

// expectWronglyRefusedWrite marks a known issue in which write fails with expectedError, although it must succeed.
func expectWronglyRefusedWrite(f *statetest.Fixture, caller *wire.Caller, write *pb.Write, expectedError string) {
	f.Helper()
	result := f.ApplyEntry(f.NewEntry(caller, write)).Results[0].Writes[0]
	testutil.ExpectFailure(f, expectedError, func() error {
		if result.Error != nil {
			return apierror.FromProto(result.Error)
		}
		return nil
	})
}

// A wildcard shape that had over 16 grants counts against the limit for another hour after all of them are revoked.
func TestKnownIssueShapeOfManyRevokedGrantsCountsAgainstTheLimit(t *testing.T) {
	f := statetest.NewFixture(t)
	parent := f.IssueGrant("alice", time.Hour)
	newDelegation := func(depth int) *pb.Write {
		return f.ParseWrite(`delegate {parent_grant_id: %q subject: "bob" resource: "docs/*%s" actions: "read"}`,
			parent.GrantId, strings.Repeat("/x", depth))
	}
	var delegations []*pb.Grant
	for range 17 {
		delegations = append(delegations, f.ExpectWrite("alice", newDelegation(0), statetest.Succeeded).Grant)
	}
	for depth := 1; depth < tables.MaxShapeCountPerIssuer; depth++ {
		f.ExpectWrite("alice", newDelegation(depth), statetest.Succeeded)
	}
	for _, delegation := range delegations {
		f.ExpectWrite("alice", f.NewRevoke(delegation), statetest.Succeeded)
	}
	expectWronglyRefusedWrite(f, statetest.NewCaller("alice"), newDelegation(tables.MaxShapeCountPerIssuer), "would be a new shape")
}
