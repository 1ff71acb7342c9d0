package state_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/wire"
)

// expectWronglyAcceptedWrite marks a known issue in which write succeeds, although it must be refused.
func expectWronglyAcceptedWrite(f *statetest.Fixture, subject string, write *pb.Write) {
	f.Helper()
	result := f.ApplyWrites(subject, write)[0]
	testutil.ExpectFailure(f, "succeeded", func() error {
		if result.Error == nil {
			return fmt.Errorf("the write of %q succeeded, expected a refusal", subject)
		}
		return nil
	})
}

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

// If the clocks stepped ahead twice before the floor is lowered, an operation ID from between the steps runs a second time.
func TestKnownIssueOperationFromBeforeASecondClockStepRunsAgain(t *testing.T) {
	f := statetest.NewFixture(t)
	f.ExpectWrite("admin", f.NewAuditRetention(time.Hour, 0), statetest.Succeeded)
	lastCorrectTime := f.Now
	f.AdvanceTime(24 * time.Hour)
	wrongTime, write := f.Now, f.NewGrant("alice", 72*time.Hour)
	f.ExpectWrite("admin", f.NewRevoke(f.ExpectWrite("admin", write, statetest.Succeeded).Grant), statetest.Succeeded)
	f.AdvanceTime(24 * time.Hour)
	for range 18 {
		f.AdvanceTime(10 * time.Minute)
		f.IssueGrant("other", time.Minute)
	}
	f.Now = lastCorrectTime.Add(3 * time.Hour)
	f.RestoreState(lastCorrectTime)
	f.AcceptGrantsAsRecovery()
	f.AdvanceTime(wrongTime.Sub(f.Now))
	expectWronglyAcceptedWrite(f, "admin", write)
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
