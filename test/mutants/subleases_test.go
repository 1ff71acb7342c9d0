//go:build integration

package mutants

const (
	parentFile = "protocol/subleases.go"
	decideFile = "protocol/mirror/decide.go"

	releasedDuringSublease = `released index \d+ during a sublease`
)

var subleaseMutants = []mutant{
	{
		name: "parent reports its applied index",
		edits: []edit{
			{"protocol/sublease/ledger.go", "return l.promises[0].index", "return math.MaxUint64"},
			// The timing of reports is only an estimate, but it would hide the missing limit.
			{"protocol/exchange/exchange.go", "now+e.timing.reportDelay", "now"},
		},
		scenario:        "TestNoWriteIsReleasedDuringASublease",
		expectedFailure: releasedDuringSublease,
	},
	{
		name:            "parent returns its lease early",
		edits:           []edit{{"protocol/sublease/ledger.go", "last.deferred = append(last.deferred, action)", "_ = last; action()"}},
		scenario:        "TestParentReturnsItsLeaseAfterItsSubleases",
		expectedFailure: releasedDuringSublease,
	},
	{
		name:            "parent's lease ends with its process",
		edits:           []edit{{"protocol/exchange/rounds.go", "int64(sublease.MaxDuration)", "int64(0 * sublease.MaxDuration)"}},
		scenario:        "TestLeaseOfACrashedParentOutlastsItsSubleases",
		expectedFailure: releasedDuringSublease,
	},
	{
		name:            "exit grace without the lease clock's margin",
		edits:           []edit{{"protocol/lease/grantor.go", "g.timebases.GetDeadline(now, lease.exitGrace)", "now+lease.exitGrace"}},
		scenario:        "TestLeaseOutlastsItsSubleasesAtGrantorsThatCountTicks",
		expectedFailure: releasedDuringSublease,
	},
	{
		name:            "sublease outlasts the parent's lease",
		edits:           []edit{{parentFile, "min(sublease.MaxDuration, view.GetLeaseRemaining(now))", "sublease.MaxDuration"}},
		scenario:        "TestPausedParentGrantsNoSubleaseBeyondItsLease",
		expectedFailure: revokedGrantAllowed,
	},
	{
		name:            "anchor from after the parent's round",
		edits:           []edit{{"protocol/sublease/anchors.go", " || candidate.sentRound >= terms.Round", ""}},
		scenario:        "TestFrozenParentGrantsNoUsableSublease",
		expectedFailure: revokedGrantAllowed,
	},
	{
		name:            "sublease counted from its receipt",
		edits:           []edit{{"protocol/mirror/mirror.go", "lifetime: anchorAge +", "lifetime: delay + anchorAge +"}},
		scenario:        "TestBufferedSubleaseAllowsNoRevokedGrant",
		expectedFailure: revokedGrantAllowed,
	},
	{
		name:            "sublease runs before its anchor",
		edits:           []edit{{"protocol/mirror/decide.go", "now.Host < v.anchor.Host || now.Counter < v.anchor.Counter", "false"}},
		scenario:        "TestStepBackOfAnAgentRevivesNoSublease",
		expectedFailure: revokedGrantAllowed,
	},
	{
		name:            "ended sublease is kept",
		edits:           []edit{{"protocol/mirror/mirror.go", "ended.lifetime = 0", ""}},
		scenario:        "TestStepBackOfAnAgentRevivesNoSublease",
		expectedFailure: revokedGrantAllowed,
	},
	{
		name: "sublease loaded after the lookup",
		edits: []edit{{
			decideFile, "sharedCause = current.verifySublease(m.readClocks())",
			"now := m.readClocks(); sharedCause = m.view.Load().verifySublease(now)",
		}},
		scenario:        "TestLocalCheckHeldPastItsSubleaseIsForwarded",
		expectedFailure: intervalMissesTime,
	},
	{
		name:            "agent answers before the release",
		edits:           []edit{{decideFile, "case obstacle != freshness.NoObstacle:", "case false:"}},
		scenario:        "TestAgentsAnswerLocallyAndFollowEveryWrite",
		expectedFailure: `agent\d+`,
	},
	{
		name:            "agent answers outside its scope",
		edits:           []edit{{decideFile, "case !m.scope.ContainsQuery(&queries[position]):", "case false:"}},
		scenario:        "TestAgentForwardsChecksOutsideItsScope",
		expectedFailure: `answered NO_GRANT`,
	},
	{
		name: "agent trusts its slower timebase",
		edits: []edit{
			{decideFile, "now.MaxElapsedSince(v.anchor)", "now.MinElapsedSince(v.anchor)"},
			{decideFile, "case now.HasDisagreementSince(v.anchor):", "case false:"},
		},
		scenario:        "TestFaultyAgentNeitherDelaysNorMissesARevoke",
		expectedFailure: revokedGrantAllowed,
	},
	{
		name: "cursor continued across a transfer",
		edits: []edit{{
			"protocol/sublease/subscription.go", "case err != nil:",
			"case err != nil && s.cursor.Index != 0: s.cursor = offer.Summary.GetCursor(); case err != nil:",
		}},
		scenario:        "TestParentThatInstalledAnImageSendsASnapshot",
		expectedFailure: revokedGrantAllowed,
	},
	{
		name:            "interval ends before the sublease",
		edits:           []edit{{parentFile, "GetInterval(now, duration,", "GetInterval(now, 0,"}},
		scenario:        "TestFaultyAgentNeitherDelaysNorMissesARevoke",
		expectedFailure: intervalMissesTime,
	},
	{
		name:            "promise ends only on the slower timebase",
		edits:           []edit{{parentFile, "earliest = interval.Earliest", "_ = interval"}},
		scenario:        "TestSlowClockOfAParentBlocksNoWrite",
		expectedFailure: `the write took|write through b1`,
	},
}
