//go:build integration

package mutants

// groupMutants break memberships, action sets and renewals.
var groupMutants = []mutant{
	{
		name: "a request states a path without its first membership",
		edits: []edit{
			{"state/tables/request_path.go", "FormatIDs(eligibility.Path.Memberships...)", "FormatIDs(eligibility.Path.Memberships[1:]...)"},
		},
		hasBundles:      true,
		expectedFailure: "the memberships of a request do not lead",
	},
	{
		name: "a delegation outlives the membership that it came through",
		edits: []edit{
			{"state/entity/grant_record.go", "append(record.Path, ParseOptionalID(content))", "nil"},
		},
		hasGroups:       true,
		expectedFailure: "no valid path leads to the named grant",
	},
	{
		name: "a renewal revives an expired grant",
		edits: []edit{
			{"state/writes/grants/renew.go", "cmp.Or(o.checkLive(e, target), refusal,", "cmp.Or(refusal,"},
		},
		hasGroups:       true,
		expectedFailure: "a renewal revives what had ended",
	},
	{
		name: "a denial does not wait for the removal of a membership",
		edits: []edit{
			{"state/index/group_search.go", "changedIndex := max(endedIndex, decision.ChangedIndex)", "changedIndex := min(endedIndex, 0)"},
		},
		hasGroups:       true,
		expectedFailure: "a valid path leads to a matching grant",
	},
	{
		name: "a check does not wait for a change of an action set",
		edits: []edit{
			{"state/index/action_set.go", "return change.isAdded, change.index", "return change.isAdded, 0"},
		},
		hasGroups:       true,
		expectedFailure: "valid path leads",
	},
	{
		name: "an elevation outlives the membership that it came through",
		edits: []edit{
			{"state/entity/grant_record.go", "reasonTag, requestKeyTag,", "reasonTag,"},
			{"state/entity/grant_record.go", "case pathKeyTag:", "case requestKeyTag: defer func() { record.Path = nil }()\ncase pathKeyTag:"},
		},
		scenario:        "TestEveryGrantOfABundleEnds",
		expectedFailure: "no valid path leads to the named grant",
	},
	{
		name:            "an elevation does not depend on its replaceable path",
		edits:           []edit{{"state/tables/dependencies.go", "id, expiresAt = q.ParseGrantID(), q.ExpiresAt", "return true"}},
		scenario:        "TestEveryGrantOfABundleEnds",
		expectedFailure: "no valid path leads to the named grant",
	},
	{
		name:            "an elevation outlives its last path",
		edits:           []edit{{"state/writes/grants/revoke.go", "present.Path.ExpiresAt <= e.Summary.Floor", "false"}, omitShortening},
		scenario:        "TestElevationEndsWithItsLastPath",
		expectedFailure: "no valid path leads to the named grant",
	},
	{
		name:            "an elevation outlasts its remaining path",
		edits:           []edit{omitShortening},
		scenario:        "TestElevationIsShortenedToItsRemainingPath",
		expectedFailure: "no valid path leads to the named grant",
	},
	{
		name:            "an elevation is revoked instead of shortened",
		edits:           []edit{{"state/writes/grants/revoke.go", "<= e.Summary.Floor", "< model.TimeFromProto(q.ExpiresAt)"}},
		scenario:        "TestElevationIsShortenedToItsRemainingPath",
		expectedFailure: "a valid path leads to a matching grant",
	},
	{
		name:            "an elevation ends with its first path",
		edits:           []edit{{"state/writes/grants/revoke.go", "present.Path.ExpiresAt <= e.Summary.Floor", "true"}},
		scenario:        "TestElevationEndsWithItsLastPath",
		expectedFailure: "a valid path leads to a matching grant",
	},
	{
		name: "a release ends only the first grant of a bundle",
		edits: []edit{
			{"state/writes/grants/revoke.go", "e.Grants.RevokeRecord(other, e.NewRevocation())", "_ = other"},
		},
		scenario:        "TestEveryGrantOfABundleEnds",
		expectedFailure: "no valid path leads to the named grant",
	},
	{
		name:            "denial that ignores the removals that it skips",
		edits:           []edit{{"state/index/group_search.go", "s.changedIndex = max(s.changedIndex, walk.endedIndex)", ""}},
		testPackage:     "state/index",
		scenario:        "TestDenialDependsOnTheEndedMembershipsThatItSkips",
		expectedFailure: "ChangedIndex of the denial",
	},
	{
		name:            "denial that ignores cached removals",
		edits:           []edit{{"state/index/edge.go", "max(walk.endedIndex, all.minIndex)", "walk.endedIndex"}},
		testPackage:     "state/index",
		scenario:        "TestDenialDependsOnTheEndedMembershipsThatItSkips",
		expectedFailure: "ChangedIndex of the denial",
	},
	{
		name:            "cached removals used before their index",
		edits:           []edit{{"state/index/edge.go", "r.horizon.Index < required.minIndex || ", ""}},
		testPackage:     "state/index",
		scenario:        "TestDenialDependsOnTheEndedMembershipsThatItSkips",
		expectedFailure: "reason before the revocations",
	},
	{
		name:            "provisioner keeps its groups without its role",
		edits:           []edit{{"state/tables/provisioning_reuse.go", " && !t.isFormerProvisioner(caller, group)", ""}},
		testPackage:     "state/writes/provisioning",
		scenario:        "TestProvisionerAdministersItsGroupsOnlyWithItsRole",
		expectedFailure: `PERMISSION_DENIED`,
	},
}

var omitShortening = edit{"state/writes/grants/revoke.go", "ShortenRequest(e, q, present.Path.ExpiresAt)", ""}
