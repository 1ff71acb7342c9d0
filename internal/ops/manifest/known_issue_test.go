package manifest_test

import (
	"errors"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/ops/manifest"
)

func TestKnownIssueRoleThatWasPrunedWithoutAClockInFormat5IsOmitted(t *testing.T) {
	connection, setFormat := connectToNewServer(t), func(s *manifest.State) { s.SetFormat5(true) }
	applyItems(t, connection, authorityItems, setFormat)
	applyItems(t, connection, "", func(s *manifest.State) { setFormat(s); s.RemoveClock() })
	plan := applyItems(t, connection, authorityItems, setFormat)
	testutil.ExpectFailure(t, "it was revoked by hand", func() error {
		if len(plan.Withheld) > 0 {
			return errors.New(plan.Withheld[0])
		}
		return nil
	})
}

func TestKnownIssueReplicaThatListsNoReusesLetsANewHireGetTheLeaversRole(t *testing.T) {
	connection := connectToNewServer(t)
	createUser := func(id string) *pb.Write {
		entry := &pb.DirectoryEntry{Kind: pb.DirectoryEntry_USER, EntryId: id, ExternalId: id, Name: "u1", Target: "u1", Active: true}
		return &pb.Write{Operation: &pb.Write_PutDirectoryEntry{PutDirectoryEntry: &pb.PutDirectoryEntryRequest{Entry: entry}}}
	}
	_, err := connection.AddRole(t.Context(), &pb.RoleRequest{Role: "provisioner", Subject: "test-server:admin"})
	testutil.RequireNoError(t, err)
	request := &pb.DeprovisionRequest{Kind: pb.DirectoryEntry_USER, EntryId: "first"}
	deletion := &pb.Write{Operation: &pb.Write_Deprovision{Deprovision: request}}
	for _, write := range []*pb.Write{createUser("first"), deletion, createUser("second")} {
		response, err := connection.BatchWrite(t.Context(), &pb.BatchWriteRequest{Writes: []*pb.Write{write}})
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "error", response.Results[0].GetError().GetMessage(), "")
	}
	const items = "roles: [{role: admin, subject: u1}]"
	testutil.RequireEqual(t, "omissions at a new replica", len(applyItems(t, connection, items, func(*manifest.State) {}).Withheld), 1)
	plan := applyItems(t, connection, items, (*manifest.State).RemoveReuses)
	testutil.ExpectFailure(t, "the new hire gets the role", func() error {
		if len(plan.Changes) > 0 {
			return errors.New("the new hire gets the role")
		}
		return nil
	})
}
