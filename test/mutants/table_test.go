//go:build integration

package mutants

const (
	revokedGrantAllowed = `wrong allow: the (revocation was visible before the check started|grant was revoked at the check's index)`
	validGrantDenied    = `wrong refusal: a matching grant gives ALLOWED`
	healthyNodeRefuses  = `a (check at|write through the healthy) \w+ .*NO_QUORUM`
	intervalMissesTime  = `interval (that misses|does not contain) true time`
)

var leaseMutants = []mutant{
	{
		// The equivalent of Raft's ReadOnlyLeaseBased: the lease lasts until the leader's ticks depose it.
		name: "leader trusts its leadership",
		edits: []edit{{"protocol/view.go", "= m.leases.GetLease()", `= m.leases.GetLease()
			if m.isLeader() {
				view.LeaseRound, view.LeaseSentAt.Host, view.LeaseSentAt.Counter = view.ConfirmedRound, 1<<62, 1<<62
			}`}},
		scenario:        "TestPausedReplicaAnswersNothingStale",
		expectedFailure: revokedGrantAllowed + `|lost write: a revocation that had taken effect is missing`,
	},
	{
		name:            "no release wait",
		edits:           []edit{{"protocol/lease/grantor.go", "index = min(index, lease.reportedIndex)", ""}},
		scenario:        "TestRevokeIsInvisibleWhileAnIsolatedHolderHasALease",
		expectedFailure: revokedGrantAllowed,
	},
	{
		name: "only the acknowledgement waits for the release",
		edits: []edit{
			{attemptFile, "obstacle == freshness.UnreleasedWrite", "false"},
			{
				attemptFile,
				"decisions[position], proof.ReleasedIndex",
				"decisions[position], max(proof.ReleasedIndex, decisions[position].ChangedIndex)",
			},
		},
		scenario:        "TestRevokeIsInvisibleWhileAnIsolatedHolderHasALease",
		expectedFailure: revokedGrantAllowed,
	},
	{
		name:            "no restart wait",
		edits:           []edit{{"protocol/lease/grantor.go", "now >= g.clearFrom", "true"}},
		scenario:        "TestRestartedGrantorsHonorForgottenLeases",
		expectedFailure: revokedGrantAllowed,
	},
	{
		name: "restarted grantor reports its last index as cleared",
		edits: []edit{
			{"protocol/lease/grantor.go", "restartBarrier: lastIndex,", "restartBarrier: lastIndex, clearedIndex: lastIndex,"},
		},
		scenario:        "TestRestartedGrantorsHonorForgottenLeases",
		expectedFailure: revokedGrantAllowed,
	},
	{
		name:            "no barrier",
		edits:           []edit{{"protocol/lease/grantor.go", "max(barrierIndex, g.restartBarrier)", "min(barrierIndex, 0) + g.restartBarrier"}},
		scenario:        "TestBarriersStopAReplicaThatHasJustFallenBehind",
		expectedFailure: revokedGrantAllowed,
	},
	{
		name:            "no restart barrier",
		edits:           []edit{{"protocol/lease/grantor.go", "max(barrierIndex, g.restartBarrier)", "barrierIndex"}},
		scenario:        "TestRestartedGrantorsCoverAnEntryThatTheyHaveNotReapplied",
		expectedFailure: revokedGrantAllowed,
	},
	{
		name:            "lease return without a round",
		edits:           []edit{{"protocol/lease/grantor.go", " && lease.round <= round", ""}},
		scenario:        "TestDelayedReturnCancelsNoLaterLease",
		expectedFailure: revokedGrantAllowed,
	},
	{
		name:            "no incarnation key",
		edits:           []edit{{"protocol/raft_member.go", "holderIncarnation: n.random.Uint64()", "holderIncarnation: 1"}},
		scenario:        "TestDelayedReturnCancelsNoLaterLease",
		expectedFailure: revokedGrantAllowed,
	},
}

var checkMutants = []mutant{
	{
		name:            "round sent before the check counts",
		edits:           []edit{{proofFile, "a.firstRound = view.SentRound + 1", "a.firstRound = view.SentRound"}},
		scenario:        "TestPausedReplicaAnswersNothingStale",
		expectedFailure: revokedGrantAllowed,
	},
	{
		name: "check waits for the index applied at its arrival",
		edits: []edit{
			{
				attemptFile,
				"if before.Kind == freshness.NoProof {",
				`if progress := &batch.Checks[0].Progress; !batch.Checks[0].acceptsProof(&before) {
				progress.readIndex = cmp.Or(progress.readIndex, v.ReadIndex)
			}
			if before.Kind == freshness.NoProof {`,
			},
			{attemptFile, "released.Horizon.Index = v.ReleasedIndex", "released.Horizon.Index = progress.readIndex"},
		},
		scenario:        "TestCheckAnswersFromTheStateThatItsRoundProved",
		expectedFailure: revokedGrantAllowed,
	},
	{
		name: "barriers compared with a later index than the grants",
		edits: []edit{{"protocol/check/checker.go", "return c.GetView().tryChecks(", `view := *c.GetView()
			batch.Wait.startAttempt(&view)
			c.readClocks()
			later := c.GetView()
			view.ConfirmedRound, view.LeaseRound, view.LeaseSentAt = later.ConfirmedRound, later.LeaseRound, later.LeaseSentAt
			view.Estimate = later.Estimate
			return view.tryChecks(`}},
		scenario:        "TestCheckAnswersFromTheStateThatItsRoundProved",
		expectedFailure: revokedGrantAllowed,
	},
	{
		name:            "no second clock read",
		edits:           []edit{{attemptFile, "confirmingView.getProof(batch, readClocks())", "before, confirmingView.Refusal"}},
		expectedFailure: intervalMissesTime,
	},
	{
		name: "some valid grants denied",
		edits: []edit{
			{attemptFile, "check.Decided, check.Interval = true, after.Interval", `check.Decided, check.Interval = true, after.Interval
			if check.Decision.Reason == pb.Reason_ALLOWED && check.Index%100 == 0 {
				check.Decision = model.Decision{Reason: pb.Reason_NO_GRANT}
			}`},
		},
		expectedFailure: validGrantDenied,
	},
	{
		// The replica still reports that it is ready.
		name: "every check refused",
		edits: []edit{{attemptFile, "batch.Wait.startAttempt(v)", `if v != nil {
				return batch.Fail(ErrNoQuorum)
			}`}},
		expectedFailure: healthyNodeRefuses,
	},
	{
		name: "needless VALIDITY_UNCERTAIN",
		edits: []edit{
			{attemptFile, "check.Decided, check.Interval = true, after.Interval", `check.Decided, check.Interval = true, after.Interval
			if check.Decision.Reason == pb.Reason_EXPIRED && after.Interval.Earliest.Sub(check.Decision.ExpiresAt) < 100*time.Millisecond {
				check.Decision.Reason = pb.Reason_VALIDITY_UNCERTAIN
			}`},
		},
		expectedFailure: `needless VALIDITY_UNCERTAIN`,
	},
}

var clockMutants = []mutant{
	{
		name: "floor from the local witness alone",
		edits: []edit{
			{"protocol/clock/record.go", "int64(interval.Earliest)", "int64(t.local.latest.advanceTo(now).getInterval().Earliest)"},
		},
		scenario:        "TestSmallLieOfTheLeadersWitnessCannotMoveTheFloor",
		expectedFailure: `the floor .*ahead of true time`,
	},
	{
		name:            "smaller elapsed time everywhere",
		edits:           []edit{{"protocol/clock/reading.go", "addDrift(max(host, counter))", "addDrift(min(host, counter))"}},
		scenario:        "TestSlowHostClockWithoutAWitnessExtendsNoLease",
		expectedFailure: `true time is outside the grant's validity`,
	},
	{
		name:            "smaller elapsed time for a held lease",
		edits:           []edit{{"protocol/check/view.go", "now.MaxElapsedSince(s.LeaseSentAt)", "now.MinElapsedSince(s.LeaseSentAt)"}},
		scenario:        "TestPausedReplicaAnswersNothingStale",
		expectedFailure: revokedGrantAllowed + `|lost write: a revocation that had taken effect is missing`,
	},
	{
		name:            "caller timebase ignored",
		edits:           []edit{{"protocol/clock/caller.go", "max(0, origin.getExcess(s.value, now))", "0"}},
		scenario:        "TestUnnoticedFreeze",
		expectedFailure: revokedGrantAllowed,
	},
	{
		name: "clock read before queueing",
		edits: []edit{
			{"protocol/leadership.go", "type leadership struct {", "type leadership struct {\nrecord *wire.ClockRecord"},
			{"protocol/proposals.go", "proposal *wire.Proposal) {", `proposal *wire.Proposal) {
				if l.record == nil {
					l.record, _ = l.node.clocks.tracker.NewRecord(l.node.environment.ReadClocks(), l.node.summary.Floor, 0)
				}`},
			{"protocol/leadership.go", "if !n.clocks.timebases.IsDead() {", `if l.record != nil {
					entry.Clock, failure, l.record = l.record, nil, nil
				} else if !n.clocks.timebases.IsDead() {`},
		},
		scenario:        "TestWriteHeldBeforeTheSequencerIsRefusedWithoutNewEvidence",
		expectedFailure: `returned error <nil>, expected one of \[CLOCK_EVIDENCE_STALE`,
	},
	{
		name: "witness sequence checked at apply",
		edits: []edit{
			{"state/tables/summary.go", "type Summary struct {", "type Summary struct {\nevidence []*wire.Evidence"},
			{"state/tables/transaction.go", "t.Summary.Floor = max(t.Summary.Floor, interval.Earliest)", `
				for _, previous := range t.Summary.evidence {
					for _, next := range data.Clock.Evidence {
						if next.Observation.BootId == previous.Observation.BootId && next.Observation.Sequence < previous.Observation.Sequence {
							return model.Interval{}, apierror.New(apierror.ClockRolledBack, "the sequence decreased")
						}
					}
				}
				t.Summary.evidence = data.Clock.Evidence
				t.Summary.Floor = max(t.Summary.Floor, interval.Earliest)`},
		},
		scenario:        "TestWritesSucceedAcrossALeaderChange",
		expectedFailure: `a write across the leader change failed: \w+`,
	},
}

var recoveryMutants = []mutant{
	{
		name: "restored disk keeps its Raft ID",
		edits: []edit{{"protocol/recovery/saved_mark.go", "previousToken Token) DiskStatus {", `previousToken Token) DiskStatus {
			if raftID != 0 {
				return Current
			}`}},
		scenario:        "TestRestoredVoterFormsNoMajority",
		expectedFailure: revokedGrantAllowed,
	},
	{
		name: "founding Raft IDs written by init",
		edits: []edit{{"protocol/recover.go", "diskStatus := recovery.ClassifyDiskByBothMarks(", `var founders []*wire.Member
			for position, node := range d.node.config.Nodes[:5] {
				founders = append(founders, &wire.Member{RaftId: uint64(position + 1), Node: node.Name, Role: wire.Member_VOTER})
			}
			for _, founder := range founders {
				if founder.Node == d.node.config.Node && metadata.Condition == wire.DiskCondition_DISK_INITIALIZED {
					d.BootstrapCluster(founder.RaftId, 1, founders, nil)
					return
				}
			}
			diskStatus := recovery.ClassifyDiskByBothMarks(`}},
		scenario:        "TestRestoredVoterFormsNoMajority",
		expectedFailure: revokedGrantAllowed + `|` + validGrantDenied,
	},
	{
		// A crash can separate a sync from its mark, so the disk's count may be the higher one.
		name: "counter as the disk mark",
		edits: []edit{
			{"storage/disk.go", "io.ReadFull(d.options.Random, metadata.Token[:])", "incrementToken(&metadata.Token)"},
			{"storage/disk.go", "SetSyncCount(&metadata.Token, syncCount)", ""},
			{"storage/disk.go", "// Close flushes the state, so", `func incrementToken(token *[16]byte) (int, error) {
					for position := len(token) - 1; ; position-- {
						if token[position]++; token[position] != 0 {
							return len(token), nil
						}
					}
				}
				//`},
			{
				"protocol/recovery/mark.go",
				"bytes.Equal(markedToken, token[:]) || bytes.Equal(markedToken, previousToken[:])",
				"bytes.Compare(token[:], markedToken) >= 0",
			},
			{"protocol/recovery/mark.go", " || binary.BigEndian.Uint64(mark) != raftID", ""},
		},
		scenario:        "TestDiskFromAnotherForkCannotResume",
		expectedFailure: `resumed under the retired Raft ID`,
	},
	{
		name: "prefix confirmed by term and index",
		edits: []edit{
			{"storage/transfer_write.go", " && base.hash == requested.hash", ""},
			{"storage/transfer_read.go", "kept != t.getPosition(keptIndex)", "kept.term != t.getPosition(keptIndex).term"},
		},
		scenario:        "TestRejoinDiscardsAForeignHistoryWithoutOutcomeHashes",
		expectedFailure: `wrong allow: no write explains the named grant`,
	},
	{
		// Open finds the disk empty for as long as the newer log store exists.
		name: "local data discarded before the transfer is durable",
		edits: []edit{
			{"storage/disk.go", "type Disk struct {", "type Disk struct {\nemptyLogName string"},
			{"storage/transfer_read.go", "(*Transfer, error) {", `(*Transfer, error) {
				if d.emptyLogName == "" {
					d.emptyLogName = d.newStoreName(logPrefix)
					if store, err := d.volume.Open(d.emptyLogName, kv.ProfileLog); err == nil {
						store.Close()
					}
				}`},
			{"storage/transfer_read.go", "if previous != d.state.Load() {", `d.volume.Remove(d.emptyLogName)
				d.emptyLogName = ""
				if previous != d.state.Load() {`},
		},
		scenario:        "TestInterruptedColdStartKeepsEveryCopy",
		expectedFailure: `the disks of .* are old or empty`,
	},
	{
		name: "cold start winner restarts as the sole voter",
		edits: []edit{
			{"protocol/recovery/coldstart.go", "getFoundingTerm(offers), members,", `getFoundingTerm(offers),
				slices.DeleteFunc(members, func(member *wire.Member) bool { return member.Node != m.node }),`},
			{
				"protocol/consensus/reconfigure.go",
				"case voter != nil &&",
				`case voter == nil && membership.FindNode(l.replica.GetCluster().Nodes, member.Node).Voter &&
					l.IsCaughtUp(member.RaftId, l.replica.GetReleasedIndex()):
					l.proposeChange(membership.AddVoter(l.member.Membership, member))
				case voter != nil &&`,
			},
			{"protocol/membership/change.go", "// RemoveLearner drops", `func AddVoter(current *wire.Membership, learner *wire.Member) Change {
					return newChange(current, func(member *wire.Member) wire.Member_Role {
						if member == learner {
							return wire.Member_VOTER
						}
						return member.Role
					}, newStep(raftpb.ConfChangeAddNode, learner.RaftId))
				}
				//`},
		},
		scenario:        "TestIsolatedFounderDecidesNothing",
		expectedFailure: revokedGrantAllowed,
	},
	{
		name: "cold start only with fewer than three current voters",
		edits: []edit{{"protocol/recovery/coordinator.go", "anyCurrent := false", `anyCurrent := false
			if len(slices.DeleteFunc(slices.Clone(statuses), func(status *wire.RecoveryStatus) bool { return !status.Current })) >= 3 {
				return false
			}`}},
		scenario:        "TestColdStartEndsAJointMembershipWithoutAMajority",
		expectedFailure: `is not ready: .*waiting for the current voters to elect a leader`,
	},
}

// regressionMutants restore bugs that this code had.
var regressionMutants = []mutant{
	{
		name: "first result of a resent write is final",
		edits: []edit{
			{"protocol/forwarder/forwarder.go", " || isUnrecorded(*slot)", ""},
			{"protocol/forwarder/forwarder.go", "w.sendCount > 1", "false"},
		},
		scenario:        "TestPartlyRefusedBatchThatIsResentReportsNoFalseRefusal",
		expectedFailure: `a grant that exists has the result CLOCK_EVIDENCE_STALE`,
	},
	{
		name:            "check applies an unreleased access rule",
		edits:           []edit{{"protocol/check/access_history.go", "; v.previous != nil;", "; false;"}},
		scenario:        "TestChangesOfAccessAreLinearizable",
		expectedFailure: `applied an old access rule`,
	},
	{
		name:            "check applies an unreleased scope",
		edits:           []edit{{"protocol/check/access_history.go", "first.IsEqual(&second)", "first.IsUnlimited == second.IsUnlimited"}},
		scenario:        "TestChangesOfACheckersScopesAreLinearizable",
		expectedFailure: `applied an old access rule`,
	},
	{
		name:            "read shows an unreleased suspension",
		edits:           []edit{{"protocol/check/read.go", "r.Wait.index = summary.AccessChangedIndex", ""}},
		scenario:        "TestChangesOfAccessAreLinearizable",
		expectedFailure: `applied an old access rule`,
	},
	{
		name:            "only a node's CA file retires an authority",
		edits:           []edit{{"state/access/credential.go", "if p.IsAnyAuthorityRetired(caller.GetIssuerKeyFingerprints()) {", "if false {"}},
		scenario:        "TestRestoredNodeRefusesARetiredAuthority",
		expectedFailure: `a certificate of the retired authority issued a grant`,
	},
	{
		name:            "a reuse compares the start of the whole chain",
		edits:           []edit{{"state/access/reuse.go", "caller.LeafNotBeforeUnixNanos != nil", "false"}},
		testPackage:     "server/authn",
		scenario:        "TestRenewedAuthorityRevivesNoCertificateOfAFormerHolder",
		expectedFailure: `has the error <nil>, expected accepted = false`,
	},
	{
		name: "Raft restarts from the stored commit index",
		edits: []edit{
			{"protocol/consensus/raft.go", "max(metadata.Commit, s.appliedIndex)", "metadata.Commit"},
			{"protocol/localdisk/disk.go", "metadata.Commit = max(metadata.Commit, transfer.Index)", ""},
		},
		scenario:        "TestTransferThatRaftOvertakesIsDiscarded",
		expectedFailure: `panic: applied\(\d+\) is out of range`,
	},
	{
		name:            "no catch-up without a leader",
		edits:           []edit{{"protocol/raft_member.go", "m.catchUpWithoutLeader()", ""}},
		scenario:        "TestElectionSucceedsWhenOnlyTheNewVoterHasLeftTheJointMembership",
		expectedFailure: healthyNodeRefuses,
	},
	{
		name:            "leader cost ignores unreachable voters",
		edits:           []edit{{"protocol/election/cost.go", "unreachableCost = 6 * connectivityUnit", "unreachableCost = 0"}},
		scenario:        "TestLeaderReachesEveryVoter",
		expectedFailure: healthyNodeRefuses,
	},
	{
		name:            "leader cost ignores the replica's own lag",
		edits:           []edit{{"protocol/election/cost.go", " || !isEligible {", " {"}},
		scenario:        "TestLeaderWithAHungDiskHandsOver",
		expectedFailure: `is not ready: RECOVERING, rejoining`,
	},
}
