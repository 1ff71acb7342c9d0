//go:build integration

package sim

import (
	"fmt"
	"math"
	"testing"
	"testing/cryptotest"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/protocol"
	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/protocol/confirmation"
	"polaris.example/grantd/internal/state/queries"
	"polaris.example/grantd/internal/storage"
	"polaris.example/grantd/internal/wire"
)

// maxConfirmedLatency is far below the shortest round trip between two sites.
const maxConfirmedLatency = 10 * time.Millisecond

// getConfirmedOptions returns six voters, and the check replica a3, with the settings of `init --confirmer-count`.
func getConfirmedOptions(confirmerCount int) Options {
	return Options{
		Seed: 1, VoterCount: 6, CheckReplicaCount: 1, ConfirmerCount: confirmerCount,
		MayFreeze: true, CallersMayFreeze: true, MayRestoreSnapshots: true,
	}
}

// measureLongestCheck requires that every check of productionQuery at m is allowed for duration.
func measureLongestCheck(s scenario, m *machine, duration time.Duration) (longest time.Duration) {
	for end := s.now + duration; s.now < end; s.runFor(2 * time.Millisecond) {
		sentAt := s.now
		s.clients.sendCheck(m, productionQuery, drawElement(s.cluster, []checkMode{modeUnary, modeStream}), func(check protocol.Check) {
			longest = max(longest, s.now-sentAt)
			s.expectAllowed(m, check)
		})
	}
	s.runFor(500 * time.Millisecond)
	return longest
}

// startConfirmedBatch returns checks that have arrived at m, and that reply has confirmed since.
func startConfirmedBatch(t *testing.T, m *machine, reply confirmation.Reply, checks ...protocol.Check) *protocol.CheckBatch {
	t.Helper()
	batch := &protocol.CheckBatch{Caller: newCaller(adminSubject), Checks: append(checks, protocol.Check{Query: productionQuery})}
	if m.process.node.TryChecks(batch) || !batch.Wait.AwaitsConfirmation() {
		t.Fatal("the first attempt did not wait for a confirmation")
	}
	batch.Wait.JoinConfirmation(1)
	batch.Wait.ObserveConfirmation(&confirmation.Result{Round: 1, Reply: reply})
	return batch
}

func expectQuorumRound(t *testing.T, m *machine, batch *protocol.CheckBatch) {
	t.Helper()
	if m.process.node.TryChecks(batch) || batch.Wait.GetRequiredRound(&confirmation.Result{HasConfirmers: true}) == 0 {
		t.Errorf("the check is %+v, expected a quorum round", batch.Checks[0])
	}
}

func expectProofKind(t *testing.T, m *machine, expected pb.ProofStatus_Kind) {
	t.Helper()
	if proof := m.getStatus().Proof; proof.Kind != expected {
		t.Errorf("the proof of %s is %v, expected %v", m.name, proof, expected)
	}
}

func TestSiteWithEnoughConfirmersAnswersLocally(t *testing.T) {
	for confirmerCount, isLocalByNode := range map[int]map[string]bool{
		1: {"a1": true, "a3": true, "c2": true}, 2: {"a1": true, "a3": true, "c2": false},
	} {
		t.Run(fmt.Sprint("confirmer_count=", confirmerCount), func(t *testing.T) {
			s := newScenario(t, getConfirmedOptions(confirmerCount))
			target := s.requireGrant(s.machines[0], time.Hour)
			for _, m := range s.getMachines("a1", "a3", "c2") {
				checkLatency, readLatency := measureLongestCheck(s, m, 300*time.Millisecond), time.Duration(math.MaxInt64)
				sentAt := s.now
				s.clients.readGrant(m, target.GrantId, func(bool) { readLatency = s.now - sentAt })
				s.runFor(time.Second)
				status, expected := m.getStatus(), isLocalByNode[m.name]
				if max(checkLatency, readLatency) < maxConfirmedLatency != expected || (status.QuorumCheckCount == 0) != expected ||
					status.ConfirmedCheckCount > 0 != expected || status.Proof.Kind == pb.ProofStatus_CONFIRMATION != expected {
					t.Errorf("%s: checks took %v and a read %v, with %d quorum checks and the proof %v; expected local answers: %t",
						m.name, checkLatency, readLatency, status.QuorumCheckCount, status.Proof, expected)
				}
			}
		})
	}
}

func TestFaultyConfirmerFailsNoCheck(t *testing.T) {
	for name, inject := range map[string]func(*machine) func(){
		"freeze":    freezeMachine,
		"kill":      func(m *machine) func() { m.killProcess(); return m.startProcess },
		"isolation": func(m *machine) func() { return partitionNetwork(m, 1, false) },
		"no lease":  pauseReplicaAlone,
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, getConfirmedOptions(1))
			s.requireGrant(s.machines[0], time.Hour)
			for _, step := range []struct {
				faulty, asking string
				expectedKind   pb.ProofStatus_Kind
				maxLatency     time.Duration
			}{
				{"a2", "a1", pb.ProofStatus_CONFIRMATION, maxConfirmedLatency},
				{"a3", "a1", pb.ProofStatus_CONFIRMATION, maxConfirmedLatency},
				{"c2", "c1", pb.ProofStatus_QUORUM_ROUND, 75*time.Millisecond + 70*time.Millisecond},
			} {
				asking, repair := s.getMachine(step.asking), inject(s.getMachine(step.faulty))
				if latency := measureLongestCheck(s, asking, time.Second); latency > step.maxLatency {
					t.Errorf("without %s, a check at %s took %v, expected at most %v", step.faulty, step.asking, latency, step.maxLatency)
				}
				expectProofKind(t, asking, step.expectedKind)
				repair()
				s.runFor(3 * time.Second)
				expectProofKind(t, asking, pb.ProofStatus_CONFIRMATION)
			}
		})
	}
}

func TestQuorumConsistencyIgnoresConfirmers(t *testing.T) {
	s := newScenario(t, getConfirmedOptions(1))
	m, reply := s.getMachine("c1"), s.getMachine("c2").process.node.ConfirmRequest()
	batch := startConfirmedBatch(t, m, reply, protocol.Check{Query: productionQuery, Quorum: true})
	if m.process.node.TryChecks(batch); batch.Checks[0].Decided || !batch.Checks[1].Decided {
		t.Errorf("the checks are decided: %t and %t, expected only the second", batch.Checks[0].Decided, batch.Checks[1].Decided)
	}
	expectQuorumRound(t, m, batch)
}

func TestUnsuitableConfirmationCostsAQuorumRound(t *testing.T) {
	s := newScenario(t, getConfirmedOptions(1))
	for name, change := range map[string]func(*confirmation.Reply){
		"unapplied index": func(reply *confirmation.Reply) { reply.ReadIndex += 100 },
		"other history":   func(reply *confirmation.Reply) { reply.HistoryID++ },
		"distant time":    func(reply *confirmation.Reply) { reply.Interval = reply.Interval.Advance(time.Second, time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			m, reply := s.getMachine("c1"), s.getMachine("c2").process.node.ConfirmRequest()
			change(&reply)
			expectQuorumRound(t, m, startConfirmedBatch(t, m, reply))
		})
	}
}

func TestConfirmationNeedsTheLeasesOfBothMachines(t *testing.T) {
	s := newScenario(t, getConfirmedOptions(1))
	m := s.getMachine("c1")
	remaining, reply := m.getStatus().LeaseRemaining.AsDuration(), s.getMachine("c2").process.node.ConfirmRequest()
	reply.Interval = reply.Interval.Advance(remaining, remaining)
	batch, now := startConfirmedBatch(t, m, reply), m.readClocks()
	m.process.onClockRead = func() clock.Reading {
		return clock.Reading{Host: now.Host + remaining, Counter: now.Counter + remaining}
	}
	defer func() { m.process.onClockRead = nil }()
	if reply := m.process.node.ConfirmRequest(); !reply.IsRefusal() {
		t.Errorf("after the end of its lease, a confirmer replied %+v, expected a refusal", reply)
	}
	expectQuorumRound(t, m, batch)
}

// The asking replica has applied a revoke and not reported it. If it is a memory image, it may have forgotten that report.
func TestConfirmedCheckReadsAtTheReportOfItsConfirmer(t *testing.T) {
	s := newScenario(t, getConfirmedOptions(1))
	target := s.requireGrant(s.machines[0], time.Hour)
	// These have a replica's state before its report of each index, and a reply between its report and the release.
	type unreportedState struct {
		*process
		checkProcess
	}
	unreportedByIndex, replyByIndex := map[uint64]unreportedState{}, map[uint64]confirmation.Reply{}
	for _, m := range s.machines {
		p := m.process
		p.renewRights(newCaller(adminSubject))
		p.node.ShareViews(func(view *protocol.View) {
			p.child.source = view
			if p.child.shared, p.child.failure = view.Share(); view.ReadIndex < view.AppliedIndex {
				unreportedByIndex[view.AppliedIndex] = unreportedState{p, p.child}
			} else if view.ReleasedIndex < view.ReadIndex {
				replyByIndex[view.ReadIndex] = p.node.ConfirmRequest()
			}
		})
	}
	index := s.requireWrite(s.machines[0], newRevokeWrite(s.newOperationID(), target.GrantId)).Index
	asking, reply := unreportedByIndex[index], replyByIndex[index]
	if asking.source == nil || reply.IsRefusal() {
		t.Fatal("no replica applied, reported and released the revoke in separate steps")
	}
	batch := startConfirmedBatch(t, asking.machine, reply)
	if asking.shared.TryChecks(batch, asking.rightsBySubject[adminSubject], asking.source.CheckIndex, asking.readClocks, asking.counts) {
		t.Errorf("the check is %+v, expected a wait for the release", batch.Checks[0])
	}
}

// hideImageFromAllButConfirmations drops every envelope of the image's machine, so that no link counter exposes it.
func hideImageFromAllButConfirmations(r *imageRun) {
	r.network.intercept = func(path link, _ *wire.Envelope) bool { return path.from == r.imageName || path.to == r.imageName }
	r.getMachine(r.imageName).process.paused = true
	r.runFor(40 * time.Millisecond)
}

func TestConfirmerExposesAnImageWithinItsLease(t *testing.T) {
	for _, voterCount := range []int{5, 6} {
		for imageName, advancesClocks := range map[string]bool{"a1": true, "a2": false, "a3": true} {
			t.Run(fmt.Sprint(voterCount, " voters, ", imageName), func(t *testing.T) {
				options := getConfirmedOptions(1)
				options.VoterCount = voterCount
				r := startImageRun(t, options, imageName, func(scenario) {})
				r.requireRevoke(r.getLeader(), r.target)
				hideImageFromAllButConfirmations(r)
				r.resumeUnderLoad(advancesClocks, modeUnary, modeStream)
			})
		}
	}
}

func TestImageCountsNoReplyToAConfirmationThatItHasForgotten(t *testing.T) {
	r := startImageRun(t, getConfirmedOptions(1), "c1", func(scenario) {})
	var replies []confirmationReply
	r.network.observeConfirmation = func(path link, reply confirmationReply) {
		if path.to == "c1" {
			replies = append(replies, reply)
		}
	}
	for range 5 {
		r.checkAndWait(r.getMachine("c1"), productionQuery, modeUnary)
	}
	r.network.observeConfirmation = nil
	r.requireRevoke(r.getLeader(), r.target)
	hideImageFromAllButConfirmations(r)
	r.network.partitionMachines(r.getMachines("c1"), r.listPeers())
	for delay := time.Duration(0); delay < 100*time.Millisecond; delay += time.Millisecond {
		r.scheduleEvent(delay, func() {
			for _, reply := range replies {
				r.getMachine("c1").process.confirmations.receiveReply("c2", reply)
			}
		})
	}
	r.resumeUnderLoad(false, modeUnary, modeStream)
}

func TestConfirmerSuppliesTheTimeAfterAShortFreeze(t *testing.T) {
	s := newScenario(t, getConfirmedOptions(1))
	leader := s.getLeader()
	p := leader.process
	// A periodic entry just before the freeze would delay the write by the interval between two entries.
	initialIndex, _ := p.disk.LastIndex()
	s.requireCondition("a periodic entry", func() bool { index, _ := p.disk.LastIndex(); return index > initialIndex })
	s.network.intercept = func(path link, envelope *wire.Envelope) bool {
		return path.to == leader.name && envelope.GetLeaseReply() != nil
	}
	s.runFor(50 * time.Millisecond)
	thaw := freezeMachine(leader)
	s.runFor(80 * time.Millisecond)
	thaw()

	sentAt, latestByCall := s.getTrueTime(), map[string]model.Time{}
	s.clients.sendCheck(leader, productionQuery, modeUnary, func(check protocol.Check) { latestByCall["check"] = check.Interval.Latest })
	read := &protocol.Read{Caller: newCaller(adminSubject), Query: func(_ *queries.Reader, interval model.Interval) error {
		latestByCall["read"] = interval.Latest
		return nil
	}}
	p.runCall(&call{wait: &read.Wait, attempt: func() bool { return p.node.TryRead(read) }})
	lastIndex, _ := p.disk.LastIndex()
	s.clients.sendWrite(leader, adminSubject, newGrantWrite(s.newOperationID(), productionQuery, time.Hour), ignoreWrite)
	s.runFor(maxConfirmedLatency)
	if newIndex, _ := p.disk.LastIndex(); newIndex > lastIndex {
		entries, _ := p.disk.Entries(newIndex, newIndex+1, math.MaxUint64)
		record, _ := storage.DecodeEntryData(entries[0])
		latestByCall["write"] = model.Time(record.GetClock().GetLatestUnixNanos())
	}
	s.network.intercept = nil
	for _, name := range []string{"check", "read", "write"} {
		if latestByCall[name] < sentAt {
			t.Errorf("the upper bound of a %s is %v before its start", name, sentAt.Sub(latestByCall[name]))
		}
	}
}

func TestConfirmedGrantTakesAsLongAsARevoke(t *testing.T) {
	s := newScenario(t, getConfirmedOptions(1))
	leader, startedAt := s.getLeader(), s.now
	target := s.requireGrant(leader, time.Hour)
	grantLatency := s.now - startedAt
	s.requireRevoke(leader, target)
	if revokeLatency := s.now - startedAt - grantLatency; grantLatency > revokeLatency+maxConfirmedLatency {
		t.Errorf("a grant took %v and a revoke %v, expected no round between sites more", grantLatency, revokeLatency)
	}
}

func TestSeedsWithConfirmers(t *testing.T) {
	for seed := firstExtendedSeed + *firstSeed; seed < firstExtendedSeed+*firstSeed+*seedCount; seed++ {
		cryptotest.SetGlobalRandom(t, seed)
		if _, err := RunWithConfirmers(seed, nil); err != nil {
			t.Errorf("seed %d failed; replay it with -run TestSeeds$ -confirmers -first-seed %d -seed-count 1:\n%v", seed, seed, err)
		}
	}
}

// A check waits for the apply of its confirmer's read index, whether or not that entry concerns it.
func TestWritesDelayFewConfirmedChecks(t *testing.T) {
	for confirmerCount, checkReplicaCount := range map[int]int{1: 0, 2: 8} {
		t.Run(fmt.Sprint("confirmer_count=", confirmerCount), func(t *testing.T) {
			options := getConfirmedOptions(confirmerCount)
			options.CheckReplicaCount, options.RetainLog = checkReplicaCount, true
			s := newScenario(t, options)
			const sampleCount = 3000
			aheadCounts := map[link]int{}
			for sample := range sampleCount {
				if sample%10 == 0 {
					s.clients.sendWrite(s.machines[0], adminSubject, newGrantWrite(s.newOperationID(), productionQuery, time.Hour), ignoreWrite)
				}
				s.runFor(time.Millisecond)
				for _, asking := range s.machines {
					for _, confirming := range s.machines {
						isAhead := confirming.process.node.GetView().ReadIndex > asking.process.node.GetView().AppliedIndex
						if isAhead && asking.node.Site == confirming.node.Site {
							aheadCounts[link{confirming.name, asking.name}]++
						}
					}
				}
			}
			for path, count := range aheadCounts {
				if count > sampleCount/200 {
					t.Errorf("%s read ahead of the apply at %s in %d of %d samples, expected at most 0.5%%", path.from, path.to, count, sampleCount)
				}
			}
		})
	}
}

// verifyFallbackLatency freezes a voter of six, and requires that the other voter of its site answers within a quorum round and 20 ms.
func verifyFallbackLatency(s scenario, frozen *machine) error {
	var asking *machine
	// Without the other voter of its site, a quorum includes a voter of the farthest site.
	var maxLatency time.Duration
	for _, m := range s.getOthers(frozen) {
		if maxLatency = max(maxLatency, 2*s.getDelay(m.name, frozen.name)+20*time.Millisecond); m.node.Site == frozen.node.Site {
			asking = m
		}
	}
	freezeMachine(frozen)
	if latency := measureLongestCheck(s, asking, 2*time.Second); latency > maxLatency {
		return fmt.Errorf("a check took %v, expected at most %v", latency, maxLatency)
	}
	return nil
}

func newFallbackScenario(t *testing.T, roundTrips RoundTrips) scenario {
	options := getConfirmedOptions(1)
	options.CheckReplicaCount, options.RoundTrips = 0, roundTrips
	s := newScenario(t, options)
	s.requireGrant(s.machines[0], time.Hour)
	s.runFor(time.Second)
	return s
}

func TestCheckWithoutConfirmersTakesOneQuorumRound(t *testing.T) {
	for _, roundTrips := range []RoundTrips{polarisRoundTrips, globalRoundTrips} {
		for _, site := range []string{"a", "b", "c"} {
			t.Run(fmt.Sprint(roundTrips[2], ", site ", site), func(t *testing.T) {
				s := newFallbackScenario(t, roundTrips)
				follower := s.getMachine(site + "2")
				if follower.isLeader() {
					follower = s.getMachine(site + "1")
				}
				testutil.RequireNoError(t, verifyFallbackLatency(s, follower))
			})
		}
	}
}

// The only quorum that is left includes both voters of the third site, so no round may depend on the second frozen voter.
func TestCheckTakesOneQuorumRoundWhileVotersOfTwoSitesAreFrozen(t *testing.T) {
	for _, names := range [][2]string{{"a1", "b1"}, {"a1", "b2"}, {"c1", "b1"}, {"c1", "b2"}} {
		t.Run(fmt.Sprint(names), func(t *testing.T) {
			s := newFallbackScenario(t, polarisRoundTrips)
			freezeMachine(s.getMachine(names[1]))
			testutil.RequireNoError(t, verifyFallbackLatency(s, s.getMachine(names[0])))
		})
	}
}

// The other sites apply the last entry by a pair commit, which makes it the barrier of every
// round. The leader's partner has that entry, and must learn of its commit before the election.
func TestPartnerOfAFrozenLeaderTakesOneQuorumRound(t *testing.T) {
	for _, roundTrips := range []RoundTrips{polarisRoundTrips, globalRoundTrips} {
		for _, writeAge := range []time.Duration{5 * time.Millisecond, 20 * time.Millisecond, 40 * time.Millisecond, 100 * time.Millisecond} {
			t.Run(fmt.Sprint(roundTrips[2], ", ", writeAge, " after a write"), func(t *testing.T) {
				s := newFallbackScenario(t, roundTrips)
				leader := s.getLeader()
				s.clients.sendWrite(leader, adminSubject, newGrantWrite(s.newOperationID(), model.Query{
					Subject: "user:other", Action: action, Resource: "wiki",
				}, time.Hour), ignoreWrite)
				s.runFor(writeAge)
				testutil.RequireNoError(t, verifyFallbackLatency(s, leader))
			})
		}
	}
}
