//go:build integration

package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/wire"
)

// foundWithoutPeerSite reduces the membership, and starts a cold start in which the leader's site and the standbys take part after a
// reboot. It isolates the site of the other two members after they have committed to the cold start, and before they fetch its entry.
func (s scenario) foundWithoutPeerSite() (founders, isolated []*machine) {
	s.t.Helper()
	members := s.reduceWithout("c1", "c2")
	site := s.getLeader().name[:1]
	isolated = slices.DeleteFunc(members, func(m *machine) bool { return m.name[:1] == site })
	founders = s.getOthers(isolated...)
	// An entry that only the leader's site stores makes that site the founder.
	s.network.partitionMachines(founders, isolated)
	unknownRevoke := newRevokeWrite(s.newOperationID(), model.NewID(1, 0, [16]byte{}).String())
	s.clients.sendWrite(s.getMachine(site+"1"), adminSubject, unknownRevoke, ignoreWrite)
	s.runFor(100 * time.Millisecond)
	for _, m := range founders {
		m.bootMachine()
	}
	s.runFor(drainDuration)
	s.network.healPartitions()
	s.network.intercept = func(path link, envelope *wire.Envelope) bool {
		isFromFounder := envelope.GetRecoveryStatus().GetCurrent() && slices.Contains(founders, s.getMachine(path.from))
		if isFromFounder {
			s.network.partitionMachines(founders, isolated)
		}
		return isFromFounder && slices.Contains(isolated, s.getMachine(path.to))
	}
	s.requireReady(founders...)
	s.network.intercept = nil
	for _, m := range isolated {
		if m.getStatus().RaftId != "" {
			s.t.Fatalf("%s has fetched the founding entry, expected that it is isolated first", m.name)
		}
	}
	return founders, isolated
}

// The logs of the isolated site name four members, of which its two disks would be enough.
func TestColdStartCountsAmongAllVotersAfterAnUnseenFounding(t *testing.T) {
	for _, restoredCount := range []int{3, 4} {
		for isWhole, expectedCause := range map[bool]string{true: "last written", false: "old or empty"} {
			t.Run(fmt.Sprint(restoredCount, " restored/whole machines=", isWhole), func(t *testing.T) {
				s := newScenario(t, newSixVoterOptions(1))
				target, snapshots := s.requireGrant(s.machines[0], time.Hour), map[*machine]snapshot{}
				for _, m := range s.machines {
					snapshots[m] = m.takeSnapshot()
				}
				founders, _ := s.foundWithoutPeerSite()
				s.requireRevoke(founders[0], target)
				for _, m := range founders[:restoredCount] {
					m.restoreSnapshot(snapshots[m], isWhole)
				}
				s.network.healPartitions()
				if restoredCount == len(founders) {
					s.requireBlockedColdStart(expectedCause)
					return
				}
				s.requireSixReadyVoters()
				s.expectReasonAt(s.machines, pb.Reason_REVOKED)
			})
		}
	}
}
