package cli_test

import (
	"fmt"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
)

// These tests cover the markers that replay-audit stores and releases.

func formatRequesterFile(requesters string) string {
	return fileHeader + "entitlements: [{name: e, resource: a, actions: read, required_approvals: 0, " +
		"requesters: {subjects: [" + requesters + "]}}]"
}

func formatScopeFile(scopes string) string {
	return fileHeader + "roles: [{role: checker, subject: u1, scopes: [" + scopes + "]}]"
}

// listObjectHistories returns sequences of files for one role or entitlement. The backup follows the first file of each.
func listObjectHistories() map[string][]string {
	const adminFile, checkerFile = fileHeader + "roles: [{role: admin, subject: u1}]", fileHeader + "roles: [{role: checker, subject: u1}]"
	scopeA, scopesAB := formatScopeFile("a"), formatScopeFile("a, b")
	return map[string][]string{
		"narrowed entitlement":  {formatRequesterFile("u0, u1"), formatRequesterFile("u0")},
		"widened entitlement":   {formatRequesterFile("u0"), formatRequesterFile("u0, u1")},
		"reverted entitlement":  {formatRequesterFile("u0"), formatRequesterFile("u0, u1"), formatRequesterFile("u0")},
		"recreated entitlement": {formatRequesterFile("u0"), fileHeader, formatRequesterFile("u0")},
		"widened role":          {scopeA, scopesAB},
		"moved role":            {scopeA, formatScopeFile("b")},
		"reverted role":         {scopeA, scopesAB, formatScopeFile("b"), scopesAB, scopeA},
		"recreated role":        {checkerFile, fileHeader, checkerFile},
		"recreated admin role":  {adminFile, fileHeader, adminFile},
	}
}

// removeObjectsByID removes the roles of u1 and every entitlement, and returns their number.
func (f *applyFixture) removeObjectsByID() (removalCount int) {
	connection := f.connectAs("")
	entitlements, err := connection.ListEntitlements(f.Context(), &pb.ListEntitlementsRequest{})
	testutil.RequireNoError(f, err)
	for _, entitlement := range entitlements.Entitlements {
		f.runCommands("entitlement revoke " + entitlement.EntitlementId)
		removalCount++
	}
	roles, err := connection.ListRoles(f.Context(), &pb.ListRolesRequest{})
	testutil.RequireNoError(f, err)
	for _, binding := range roles.Bindings {
		if binding.Subject == "u1" {
			f.runCommands("role remove u1 " + binding.Role)
			removalCount++
		}
	}
	return removalCount
}

func TestApplyAfterAReplayOmitsExactlyTheObjectsThatAnAdminHasRemoved(t *testing.T) {
	testutil.SkipInQuickSuite(t)
	for name, files := range listObjectHistories() {
		t.Run(name, func(t *testing.T) {
			lost, removals := newApplyFixture(t), []string{"none", "before the replay", "after the replay"}
			if name == "recreated entitlement" {
				removals = append(removals, "by name before the replay")
			}
			lost.applyFile(files[0], "")
			image := lost.createBackup()
			for _, content := range files[1:] {
				lost.applyFile(content, "--prune")
			}
			for _, removal := range removals {
				removalCount := 0
				f := lost.restoreAndReplayAfter(image, func(restored *applyFixture, replayExport func()) {
					switch removal {
					case "before the replay":
						removalCount = restored.removeObjectsByID()
					case "by name before the replay":
						removalCount = restored.removeAuthority()
					}
					replayExport() // The second replay must not take the removals of this one for an admin's.
				})
				if removal == "after the replay" {
					removalCount = f.removeObjectsByID()
				}
				plan := f.planFile(files[len(files)-1])
				testutil.RequireEqual(t, fmt.Sprintf("omissions (removal: %s)", removal), len(plan.Withheld), removalCount)
				_, err := plan.Apply(t.Context(), f.server)
				testutil.RequireNoError(t, err)
				testutil.RequireEqual(t, fmt.Sprintf("objects after the run (removal: %s)", removal), f.removeObjectsByID(), 1-removalCount)
			}
		})
	}
}

func TestReplayReleasesTheMarkerOfAnItemThatALostRunHasRestored(t *testing.T) {
	for _, isRevokedAgain := range []bool{false, true} {
		t.Run(fmt.Sprint("revoked again: ", isRevokedAgain), func(t *testing.T) {
			f := newApplyFixture(t)
			const content = fileHeader + "grants: [{subject: u0, resource: a, actions: read}]"
			f.applyFile(content, "")
			f.runCommands("revoke-subject u0")
			f.expectCommand(2, content, "apply -", "revoked by hand")
			image := f.createBackup()
			if f.applyFile(content, "--restore-revoked"); isRevokedAgain {
				f.runCommands("revoke-subject u0")
				f.restoreAndReplay(image).expectCommand(2, content, "apply -", "No changes", "revoked by hand")
			} else {
				f.restoreAndReplay(image).applyFile(content, "", "+ grant")
			}
		})
	}
}
