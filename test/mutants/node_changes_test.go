//go:build integration

package mutants

var nodeChangeMutants = []mutant{
	{
		name:            "node change is applied without a flush",
		edits:           []edit{{"storage/apply.go", "err = d.state.Load().store.Flush()", ""}},
		scenario:        "TestAcknowledgedNodeChangeAppliesAfterAPowerLoss",
		expectedFailure: `waiting for the new entry`,
	},
	{
		name:            "founder's new address is used before the fetch",
		edits:           []edit{{"protocol/node_list.go", "if n.member == nil && status.Current", "if false && status.Current"}},
		scenario:        "TestColdStartSurvivesAnUncommittedMoveOfItsFounder",
		expectedFailure: `waiting for four voters`,
	},
	{
		name:            "node command reads a lagging status",
		edits:           []edit{{"ops/admin/node_change.go", "_, err = node.WhoAmI(ctx); err != nil", "false"}},
		testPackage:     "ops/admin",
		scenario:        "TestNodeChangeIgnoresTheStatusOfALaggingReplica",
		expectedFailure: `peer key`,
	},
	{
		name:            "majority guard counts a silent voter",
		edits:           []edit{{"ops/admin/node_rules.go", " && !other.GetRepliesMissing()", ""}},
		testPackage:     "ops/admin",
		scenario:        "TestUnsafeNodeChangeWritesNothing",
		expectedFailure: `no majority without`,
	},
	{
		name:            "node add reuses any directory",
		edits:           []edit{{"ops/deployment/pending_node.go", "string(pendingClusterID) != clusterID", "len(pendingClusterID) < 0"}},
		testPackage:     "ops/admin",
		scenario:        "TestAddNodeReusesOnlyTheKeysOfAnUnfinishedAttempt",
		expectedFailure: `a later node has the same key`,
	},
	{
		name:            "node retry writes new files",
		edits:           []edit{{"ops/admin/node_change.go", "if saved != nil {", "if false {"}},
		testPackage:     "ops/admin",
		scenario:        "TestReplacementIsRepeatedWithoutAQuorum",
		expectedFailure: `refusing to overwrite`,
	},
	{
		name:            "node retry expects the present entry",
		edits:           []edit{{"ops/admin/node_change.go", "cmp.Or(saved.Previous, c.previous)", "cmp.Or(c.previous)"}},
		testPackage:     "ops/admin",
		scenario:        "TestNodeChangeExpectsTheEntryThatItsFirstAttemptRead",
		expectedFailure: `expected_node =`,
	},
	{
		name:            "node replacement ignores the template's keys",
		edits:           []edit{{"ops/admin/node_stage.go", "if !isRetry || proto", "if false && proto"}},
		testPackage:     "ops/admin",
		scenario:        "TestStagedReplacementCoversTheKeysThatOnlyTheTemplateHas",
		expectedFailure: `the committed key of c1`,
	},
	{
		name:            "lost consent counts as accepted",
		edits:           []edit{{"ops/admin/recovery.go", "if !recoverer.waitForColdStart(", "if false && !recoverer.waitForColdStart("}},
		testPackage:     "ops/admin",
		scenario:        "TestRecoveryCertificateRemainsOnlyIfTheConsentTookEffect",
		expectedFailure: `lost the consent`,
	},
	{
		name:            "node change has no precondition",
		edits:           []edit{{"state/writes/cluster/node.go", "if o.ExpectedNode != nil &&", "if false &&"}},
		testPackage:     "state/writes/cluster",
		scenario:        "Test(Outdated|Delayed)UpdateUndoes.*",
		expectedFailure: `(?s)FAIL: TestOutdated.*FAIL: TestDelayed`,
	},
	{
		name:            "node retry must repeat its precondition",
		edits:           []edit{{"state/writes/cluster/node.go", "write.GetPutNode().ExpectedNode = nil", ""}},
		testPackage:     "state/writes/cluster",
		scenario:        "TestNodeChangeIsRetriedAfterTheFormatHasRisen",
		expectedFailure: `OPERATION_ID_REUSED`,
	},
	{
		name:            "replies of a replaced node count",
		edits:           []edit{{"protocol/node_list.go", "n.discardRepliesOfChangedNodes(nodes)", ""}},
		scenario:        "TestReplacedVoterCountsAsSilentAtOnce",
		expectedFailure: `expected replies_missing`,
	},
	{
		name:            "older disk overrides the synced nodes",
		edits:           []edit{{"protocol/node_list.go", "newest = nodeList{nodes: n.syncedNodes.Nodes}", ""}},
		scenario:        "TestSyncedNodesOverrideTheOlderDisksOfOtherVoters",
		expectedFailure: `expected the synced one`,
	},
}
