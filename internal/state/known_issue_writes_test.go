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

// A former member of another tenant's group renews its grant to that group, which it could no longer issue.
func TestKnownIssueIssuerRenewsAGrantToTheGroupOfAnotherTenant(t *testing.T) {
	const grantToGroup = `grant {group: "other.team" resource: "acme/a" actions: "read" ttl {seconds: 60}}`
	f := statetest.NewFixture(t)
	for _, tenant := range []string{"acme", "other"} {
		f.RunWrite("admin", `add_role {subject: %q role: "issuer" scopes: "%[1]s/**" name_prefix: "%[1]s." max_ttl {seconds: 3600}}`, tenant)
	}
	f.RunWrite("admin", `create_group {group: "other.team"}`)
	f.RunWrite("admin", `add_member {group: "other.team" subject: "acme" ttl {seconds: 3600}}`)
	issued := f.RunWrite("acme", grantToGroup).Grant
	f.RunWrite("admin", `remove_member {group: "other.team" subject: "acme"}`)
	f.ExpectRefusal("acme", apierror.PermissionDenied, grantToGroup)
	expectWronglyAcceptedWrite(f, "acme", f.ParseWrite(`renew {grant_id: %q ttl {seconds: 1800}}`, issued.GrantId))
}

// A precondition holds for a grant whose expiry is within the clock's interval, and so may have passed.
func TestKnownIssuePreconditionHoldsForAGrantThatMayHaveExpired(t *testing.T) {
	f := statetest.NewFixture(t)
	required := f.IssueGrant("alice", time.Minute)
	f.Now = model.TimeFromProto(required.ExpiresAt).Add(-statetest.IntervalWidth / 2)
	expectWronglyAcceptedWrite(f, "admin", f.ParseWrite(`atomic_write {preconditions {grant_id: %q}
		writes {grant {subject: "bob" resource: "db" actions: "read" ttl {seconds: 60}}}}`, required.GrantId))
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
