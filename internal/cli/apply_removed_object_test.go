package cli_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
)

// These tests cover the roles and the entitlements that an admin has removed.

// killedWriter sends only remainingCount batches. Each is one log entry, which the end of its sender cannot divide.
type killedWriter struct {
	*applyFixture
	remainingCount int
}

func (w *killedWriter) BatchWrite(ctx context.Context, request *pb.BatchWriteRequest) (*pb.BatchWriteResponse, error) {
	if w.remainingCount--; w.remainingCount < 0 {
		return nil, context.Canceled
	}
	return w.server.BatchWrite(ctx, request)
}

// removeAuthority removes what exists of authorityFormat, and returns the number of removals.
func (f *applyFixture) removeAuthority() (removalCount int) {
	if strings.Contains(f.expectCommand(0, "", "role list"), "u1") {
		f.runCommands("role remove u1 admin")
		removalCount++
	}
	if strings.Contains(f.expectCommand(0, "", "entitlement list --json"), "u0") {
		f.runCommands("entitlement revoke e")
		removalCount++
	}
	return removalCount
}

func TestKilledApplyDoesNotHideALaterRemovalOfARoleOrAnEntitlement(t *testing.T) {
	reader, writer := fmt.Sprintf(authorityFormat, "read"), fmt.Sprintf(authorityFormat, "write")
	// Each case has the file of a complete run, that of the killed one, and that of the next.
	for name, files := range map[string][3]string{
		"creation": {fileHeader, reader, reader}, "update": {reader, writer, writer},
		"reverted prune": {reader, fileHeader + "conditions: [{name: c, expression: 'true'}]", reader},
	} {
		for batchCount := 1; batchCount <= 5; batchCount++ {
			t.Run(fmt.Sprint(name, " ", batchCount), func(t *testing.T) {
				f := newApplyFixture(t)
				f.applyFile(files[0], "")
				if _, err := f.planFile(files[1]).Apply(t.Context(), &killedWriter{f, batchCount}); !errors.Is(err, context.Canceled) {
					testutil.RequireNoError(t, err)
				}
				removalCount := f.removeAuthority()
				testutil.RequireEqual(t, "omissions", len(f.planFile(files[2]).Withheld), removalCount)
			})
		}
	}
}

func TestRefusedWriteLeavesTheMarkerOfItsEntitlementUnchanged(t *testing.T) {
	f := newApplyFixture(t)
	content := strings.Replace(fmt.Sprintf(authorityFormat, "read"), "subjects: u0", "subjects: u0, stored_groups: g", 1)
	expectRefusal := func(content, commandLine string) {
		plan := f.planFile(content)
		f.runCommands(commandLine)
		_, err := plan.Apply(t.Context(), f.server)
		testutil.RequireEqual(t, "the run has failed", err != nil, true)
	}
	f.runCommands("group create g")
	expectRefusal(content, "group delete g")
	f.applyFile("owner: other\ngroups: [{name: g}]", "")
	f.applyFile(content, "", "+ entitlement e")

	expectRefusal(fileHeader, "entitlement revoke e")
	f.expectCommand(2, content, "apply -", "entitlement e is omitted")
}

func TestNewOwnerInheritsTheRemovalOfARoleOrAnEntitlement(t *testing.T) {
	f := newApplyFixture(t)
	content := fmt.Sprintf(authorityFormat, "read")
	f.applyFile(content, "")
	f.removeAuthority()
	content = strings.Replace(content, "owner: x", "owner: y", 1)
	for _, flags := range []string{"--take-ownership", ""} {
		f.expectCommand(2, content, "apply - "+flags, "entitlement e is omitted", "role admin subject=u1 is omitted")
		f.applyFile(fileHeader, "--prune")
	}
	f.applyFile(content, "--restore-revoked", "2 to create")
}

func TestApplyAfterARestoreReturnsOnlyTheObjectsThatNoAdminHasRemoved(t *testing.T) {
	reader, writer := fmt.Sprintf(authorityFormat, "read"), fmt.Sprintf(authorityFormat, "write")
	// The backup follows the first file of each case.
	for name, files := range map[string][]string{
		"creation": {fileHeader, reader}, "update": {reader, writer}, "prune and creation": {reader, fileHeader, reader},
	} {
		for _, isRemoved := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " ", isRemoved), func(t *testing.T) {
				f := newApplyFixture(t)
				f.applyFile(files[0], "")
				image, removalCount := f.createBackup(), 0
				for _, content := range files[1:] {
					f.applyFile(content, "--prune")
				}
				if isRemoved {
					removalCount = f.removeAuthority()
				}
				testutil.RequireEqual(t, "omissions", len(f.restoreAndReplay(image).planFile(files[len(files)-1]).Withheld), removalCount)
			})
		}
	}
}

func TestApplyReturnsAnEntitlementThatOnlyTheReplayHasRevoked(t *testing.T) {
	const format = fileHeader + "entitlements: [{name: e, resource: a, actions: read, required_approvals: 0, requesters: {subjects: [%s]}}]"
	// The backup and the last run have the requesters u0 and u1.
	for name, testCase := range map[string]struct {
		lostRequesters                       []string
		isRemovedBefore, isRemovedAfterwards bool
	}{
		"reverted widening":          {lostRequesters: []string{"u0, u1, u2", "u0, u1"}},
		"narrowing":                  {lostRequesters: []string{"u0"}},
		"lost removal":               {lostRequesters: []string{"u0"}, isRemovedBefore: true},
		"lost removal after revert":  {lostRequesters: []string{"u0, u1, u2", "u0, u1"}, isRemovedBefore: true},
		"removal after the recovery": {lostRequesters: []string{"u0, u1, u2"}, isRemovedAfterwards: true},
	} {
		t.Run(name, func(t *testing.T) {
			f, content := newApplyFixture(t), fmt.Sprintf(format, "u0, u1")
			f.applyFile(content, "")
			image, removalCount := f.createBackup(), 0
			for _, requesters := range testCase.lostRequesters {
				f.applyFile(fmt.Sprintf(format, requesters), "")
			}
			if testCase.isRemovedBefore {
				removalCount = f.removeAuthority()
			}
			if f = f.restoreAndReplay(image); testCase.isRemovedAfterwards {
				removalCount = f.removeAuthority()
			}
			plan := f.planFile(content)
			testutil.RequireEqual(t, "omissions", len(plan.Withheld), removalCount)
			testutil.RequireEqual(t, "creations", len(plan.Changes), 1-removalCount)
		})
	}
}
