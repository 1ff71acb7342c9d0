//go:build integration

package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/storage/memorykv"
	"polaris.example/grantd/internal/wire"
)

// The leader still hears a quorum, which includes the voter whose disk hangs. The two voters that it cannot hear get its heartbeats.
func TestLeaderThatHearsAHungVoterAndOneOtherHandsOver(t *testing.T) {
	runWithAndWithoutAppliedHashes(t, func(t *testing.T, intercept func(link, *wire.Envelope) bool) {
		s := newScenario(t, Options{Seed: 1})
		s.network.intercept = intercept
		leader, hung := s.getLeader(), s.getMachine("c1")
		target := s.requireGrant(leader, time.Hour)
		unheard := s.getOthers(leader, hung, s.getMachine("a1"))
		s.network.blockTraffic(unheard, []*machine{leader})
		s.network.blockTraffic(s.getOthers(leader, hung, s.getMachine("a1"), s.getMachine("a2")), []*machine{hung})
		s.network.blockTraffic([]*machine{hung}, s.getMachines("a1"))
		hung.process.minTaskDelay = time.Hour
		s.runFor(failoverTimeout)
		if _, failure := s.writeAndWait(s.getMachine("a1"), newRevokeWrite(s.newOperationID(), target.GrantId)); failure != nil {
			t.Fatalf("the revoke failed: %v", failure)
		}
	})
}

// The leader hears a quorum that includes the hung disk. The other four voters are healthy and connected.
func TestLeaderOfSixThatNeedsAHungVoterHandsOver(t *testing.T) {
	s := newScenario(t, newSixVoterOptions(1))
	leader, target := s.getLeader(), s.requireGrant(s.machines[0], time.Hour)
	hung, unheard := s.hangFollowerDisk()
	s.network.blockTraffic(unheard, []*machine{leader})
	s.network.partitionMachines(unheard[:1], []*machine{hung})
	s.runFor(failoverTimeout)
	if _, failure := s.writeAndWait(unheard[0], newRevokeWrite(s.newOperationID(), target.GrantId)); failure != nil {
		t.Fatalf("the revoke failed: %v", failure)
	}
}

// hangFollowerDisk hangs the disk of c1, and returns that machine and those of a site that has neither it nor the leader.
func (s scenario) hangFollowerDisk() (hung *machine, site []*machine) {
	hung, site = s.getMachine("c1"), s.getMachines("a1", "a2")
	if slices.Contains(site, s.getLeader()) {
		site = s.getMachines("b1", "b2")
	}
	hung.process.isDiskHung = true
	s.runFor(time.Second)
	return hung, site
}

// The leader hears a quorum, but too few disks can store the admission of the rebooted voters.
func TestHungDiskBlocksNoRejoinOfARebootedSite(t *testing.T) {
	for _, options := range []Options{{Seed: 1}, {Seed: 1, MayFreeze: true, MayRestoreSnapshots: true}, newSixVoterOptions(1)} {
		for _, isEmptied := range []bool{false, true} {
			name := fmt.Sprint("six voters=", options.VoterCount == 6, "/may-freeze=", options.MayFreeze, "/emptied=", isEmptied)
			t.Run(name, func(t *testing.T) {
				s := newScenario(t, options)
				target := s.requireGrant(s.machines[0], time.Hour)
				hung, site := s.hangFollowerDisk()
				if isEmptied {
					site[0].replaceDisk(memorykv.NewVolume())
				}
				for _, m := range site {
					m.bootMachine()
				}
				s.runFor(slowRecoveryTimeout)
				if _, failure := s.writeAndWait(site[0], newRevokeWrite(s.newOperationID(), target.GrantId)); failure != nil {
					t.Fatalf("the revoke failed: %v; %s waits for %s", failure, site[0].name, site[0].getStatus().WaitingFor)
				}
				s.expectReasonAt(s.getOthers(hung), pb.Reason_REVOKED)

				hung.process.repairHungDisk()
				s.requireReady(s.machines...)
				s.runFor(failoverTimeout)
				s.verifyService(s.machines)
			})
		}
	}
}

// The returning site is fenced, and keeps its Raft IDs, because a confirmation restores the service without the hung disk.
func TestFencedVoterNamesTheHungDiskThatKeepsItFenced(t *testing.T) {
	options := newSixVoterOptions(1)
	options.MaxFloorAge = testLinkTimeout
	s := newScenario(t, options)
	hung, site := s.hangFollowerDisk()
	s.isolateNodes(site[0].name, site[1].name)
	s.runFor(longSilence)
	s.network.healPartitions()
	s.runFor(slowRecoveryTimeout)
	if status := site[0].getStatus(); !strings.Contains(status.WaitingFor, "syncs hang at c1") || !status.DisksUnverified {
		t.Fatalf("%s waits for %q, expected the hung disk or a confirmation", site[0].name, status.WaitingFor)
	}
	hung.process.repairHungDisk()
	s.requireSixReadyVoters()
}
