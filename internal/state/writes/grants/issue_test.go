package grants_test

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/idempotency"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/statetest"
)

func TestGrantIsValidFromTheFloorOfItsEntry(t *testing.T) {
	f := statetest.NewFixture(t)
	write := f.NewGrant("alice", time.Minute)
	f.Now = f.Now.Add(time.Second)
	result := f.ExpectWrite("admin", write, statetest.Succeeded)
	index := f.Machine.GetSummary().Index
	statetest.RequireSameMessage(t, result, &pb.WriteResult{Index: index, TimeFloor: statetest.NewTimestamp(time.Second), Grant: &pb.Grant{
		GrantId:  result.Grant.GrantId,
		Subject:  "alice",
		Resource: "docs/**",
		Actions:  []string{"read", "write"},
		NotBefore: statetest.NewTimestamp(
			time.Second,
		),
		ExpiresAt:       statetest.NewTimestamp(61 * time.Second),
		DelegationDepth: 2,
		Issuer:          "admin",
		CreatedIndex:    index,
	}})
	f.ExpectCheck("alice", "docs/a", pb.Reason_ALLOWED)
	f.AdvanceTime(time.Minute)
	f.ExpectCheck("alice", "docs/a", pb.Reason_EXPIRED)
}

func TestInvalidGrantChangesNothing(t *testing.T) {
	type request = *pb.GrantRequest
	const invalid, exceeded = apierror.InvalidArgument, apierror.LimitExceeded
	for _, test := range []struct {
		name          string
		modify        func(request)
		reason, field string
	}{
		{"no subject", func(r request) { r.Subject = "" }, invalid, "subject"},
		{"bad path", func(r request) { r.Resource = "a/../b" }, invalid, "resource"},
		{"no actions", func(r request) { r.Actions = nil }, invalid, "actions"},
		{"depth", func(r request) { r.DelegationDepth = 33 }, exceeded, "delegation_depth"},
		{"long reason", func(r request) { r.Reason = strings.Repeat("x", 1025) }, exceeded, "reason"},
		{"binary reason", func(r request) { r.Reason = "\xff" }, invalid, "reason"},
		{"no end", func(r request) { r.Ttl = nil }, invalid, "ttl"},
		{"two ends", func(r request) { r.ExpiresAt = statetest.NewTimestamp(time.Hour) }, invalid, "ttl"},
		{"zero ttl", func(r request) { r.Ttl = durationpb.New(0) }, invalid, "ttl"},
		{"malformed ttl", func(r request) { r.Ttl.Nanos = -1 }, invalid, "ttl"},
		{"ttl beyond int64", func(r request) { r.Ttl.Seconds = 300e9 }, invalid, "ttl"},
		{"ttl already past", func(r request) { r.NotBefore = statetest.NewTimestamp(-time.Hour) }, invalid, "ttl"},
		{"start before 1970", func(r request) { r.NotBefore = timestamppb.New(time.Time{}) }, invalid, "not_before"},
		{"malformed start", func(r request) { r.NotBefore = &timestamppb.Timestamp{Seconds: 1 << 62} }, invalid, "not_before"},
		{"end beyond int64", func(r request) { r.Ttl, r.ExpiresAt = nil, &timestamppb.Timestamp{Seconds: 250e9} }, invalid, "expires_at"},
		{"end at the floor", func(r request) { r.Ttl, r.ExpiresAt = nil, statetest.NewTimestamp(0) }, invalid, "expires_at"},
		{"end at the start", func(r request) {
			r.Ttl = nil
			r.NotBefore = statetest.NewTimestamp(time.Hour)
			r.ExpiresAt = statetest.NewTimestamp(time.Hour)
		}, invalid, "expires_at"},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := statetest.NewFixture(t)
			write := f.NewGrant("alice", time.Hour)
			test.modify(write.GetGrant())
			f.ExpectWrite("admin", write, test.reason, test.field)
			testutil.RequireEqual(t, "grant key count", f.CountKeys(keyspace.PrefixGrant, keyspace.PrefixListing), 0)
		})
	}
}

func TestGrantMayEndAtTheLastRepresentableTime(t *testing.T) {
	f := statetest.NewFixture(t)
	result := f.ExpectWrite("admin", f.NewGrant("alice", entity.MaxGrantTime.Sub(f.Now)), statetest.Succeeded)
	testutil.RequireEqual(t, "expires_at", model.TimeFromProto(result.Grant.ExpiresAt), entity.MaxGrantTime)
	f.ReopenMachine(state.Options{})
	f.ExpectCheck("alice", "docs", pb.Reason_ALLOWED)
}

func TestValidateWriteRejectsEmptyOperations(t *testing.T) {
	statetest.RequireReason(t, state.ValidateWrite(nil), apierror.InvalidArgument)
	statetest.RequireReason(t, state.ValidateWrite(&pb.Write{Operation: &pb.Write_PutNode{}}), apierror.OperationIDInvalid)
}

func TestDelegationIsRejectedIfItWidens(t *testing.T) {
	type request = *pb.DelegateRequest
	for _, test := range []struct {
		name      string
		modify    func(request)
		fragments []string
	}{
		{"sibling path", func(r request) { r.Resource = "docs2/a" }, []string{"resource", `"docs2/a"`, `"docs/**"`}},
		{"all resources", func(r request) { r.Resource = "**" }, []string{"resource"}},
		{"other action", func(r request) { r.Actions = []string{"read", "drop"} }, []string{"actions", `"drop"`, "read, write"}},
		{"all actions", func(r request) { r.Actions = []string{"*"} }, []string{"actions"}},
		{"same depth", func(r request) { r.DelegationDepth = 2 }, []string{"delegation_depth", "2"}},
		{"earlier start", func(r request) { r.NotBefore = statetest.NewTimestamp(-1) }, []string{"not_before", statetest.StartTime.String()}},
		{"start at the end", func(r request) { r.NotBefore = statetest.NewTimestamp(time.Hour) }, []string{"not_before"}},
		{
			"later end", func(r request) { r.ExpiresAt = statetest.NewTimestamp(time.Hour + 1) },
			[]string{"expires_at", statetest.StartTime.Add(time.Hour).String()},
		},
		{"same ttl later", func(r request) { r.Ttl = durationpb.New(time.Hour) }, []string{"ttl"}},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := statetest.NewFixture(t)
			write := f.NewDelegation(f.IssueGrant("alice", time.Hour), "bob")
			test.modify(write.GetDelegate())
			f.AdvanceTime(time.Second)
			f.ExpectWrite("alice", write, apierror.DelegationWidens, test.fragments...)
			testutil.RequireEqual(t, "grant count", f.CountKeys(keyspace.PrefixGrant), 1)
		})
	}
}

func TestDelegationEndsAtDepthZero(t *testing.T) {
	f := statetest.NewFixture(t)
	_, _, carol := f.IssueChain()
	f.ExpectWrite("carol", f.NewDelegation(carol, "dave"), apierror.DelegationWidens, "delegation_depth")
}

func TestDelegationInheritsTheValidityOfAFutureParent(t *testing.T) {
	f := statetest.NewFixture(t)
	write := f.NewGrant("alice", time.Hour)
	write.GetGrant().NotBefore = statetest.NewTimestamp(time.Minute)
	parent := f.ExpectWrite("admin", write, statetest.Succeeded).Grant
	child := f.DelegateGrant(parent, "bob")
	statetest.RequireSameMessage(t, child.NotBefore, statetest.NewTimestamp(time.Minute))
	statetest.RequireSameMessage(t, child.ExpiresAt, statetest.NewTimestamp(61*time.Minute))
	testutil.RequireEqual(t, "parent_grant_id", child.ParentGrantId, parent.GrantId)
	f.ExpectCheck("bob", "docs/a", pb.Reason_NOT_YET_VALID)
}

func TestDelegationNeedsAnActiveParent(t *testing.T) {
	for name, deactivate := range map[string]func(f *statetest.Fixture, alice, bob *pb.Grant){
		"revoked":          func(f *statetest.Fixture, _, bob *pb.Grant) { f.ApplyWrites("admin", f.NewRevoke(bob)) },
		"ancestor revoked": func(f *statetest.Fixture, alice, _ *pb.Grant) { f.ApplyWrites("admin", f.NewRevoke(alice)) },
		"subject revoked":  func(f *statetest.Fixture, _, _ *pb.Grant) { f.ApplyWrites("admin", f.NewRevokeSubject("alice")) },
		"expired":          func(f *statetest.Fixture, _, _ *pb.Grant) { f.AdvanceTime(time.Hour) },
		"possibly expired": func(f *statetest.Fixture, _, _ *pb.Grant) { f.AdvanceTime(time.Hour - statetest.IntervalWidth) },
		"suspended": func(f *statetest.Fixture, _, _ *pb.Grant) {
			f.LoseData()
			f.AdvanceTime(0)
			f.AdvanceTime(2 * idempotency.MaxSkew)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := statetest.NewFixture(t)
			alice, bob, _ := f.IssueChain()
			deactivate(f, alice, bob)
			f.ExpectWrite("bob", f.NewDelegation(bob, "dave"), apierror.ParentInactive, bob.GrantId)
		})
	}
}
