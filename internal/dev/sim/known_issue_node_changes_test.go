package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/replica/witness"
)

// expectFormerKeyOfC1 marks the known issue that the cluster lacks the acknowledged change of c1 to key 2.
func (s scenario) expectFormerKeyOfC1() {
	s.runFor(failoverTimeout)
	testutil.ExpectFailure(s.t, "has the former key", func() error {
		if entry := findStatusOfC1(s.machines[0]).Node; !proto.Equal(entry, s.newEntryOfC1(2)) {
			return fmt.Errorf("c1 has the former key %x", entry.PeerKeys)
		}
		return nil
	})
}

// Neither a1 nor the deployment directory knows of key 3.
func TestKnownIssueReplacementOfAnUnknownKeyIsDropped(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	s.requireWrite(s.machines[0], s.newPutOfC1(1))
	s.isolateNodes("a1")
	s.requireWrite(s.getMachine("b1"), s.newPutOfC1(3))
	s.stageC1(s.machines[0], time.Hour)
	s.network.healPartitions()
	s.expectFormerKeyOfC1()
}

func TestKnownIssueRetiredKeyWorksUntilTheReplay(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	s.requireWrite(s.machines[0], s.newPutOfC1(1))
	s.runFor(time.Second)
	var snapshots []snapshot
	for _, m := range s.machines {
		snapshots = append(snapshots, m.takeSnapshot())
	}
	s.requireWrite(s.machines[0], s.newPutOfC1(2))
	s.runFor(time.Second)
	for index, m := range s.machines {
		m.restoreSnapshot(snapshots[index], false)
	}
	s.acceptDataLoss()
	s.expectFormerKeyOfC1()
}

func TestKnownIssueSyncWithinAClockOutageIsIgnored(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	a1, b1 := s.getMachine("a1"), s.getMachine("b1")
	s.setAllWitnessFaults(witness.Fault{Mode: witness.ModeSilent})
	s.runFor(failoverTimeout)
	s.requireWrite(a1, s.newPutOfC1(1))
	a1.crashProcess()
	s.runFor(failoverTimeout)
	s.requireWrite(b1, s.newPutOfC1(2))
	summary := b1.process.node.GetView().GetSummary()
	s.resumeWithoutCatchingUp(a1, summary.Nodes, summary.Floor.ToTime())
	testutil.ExpectFailure(t, "lacks the synced key", func() error {
		if entry := findStatusOfC1(a1).Node; !slices.ContainsFunc(entry.PeerKeys, func(key []byte) bool { return key[0] == 2 }) {
			return fmt.Errorf("the entry %v lacks the synced key", entry)
		}
		return nil
	})
}

func TestKnownIssueResumedVoterAcceptsAReplacedKeyUntilItHasCaughtUp(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	a1, b1 := s.getMachine("a1"), s.getMachine("b1")
	s.requireWrite(a1, s.newPutOfC1(1))
	s.runFor(2 * time.Second)
	a1.crashProcess()
	s.runFor(failoverTimeout)
	s.requireWrite(b1, s.newPutOfC1(2))
	summary := b1.process.node.GetView().GetSummary()
	s.resumeWithoutCatchingUp(a1, summary.Nodes, summary.Floor.ToTime())
	testutil.ExpectFailure(t, "has the replaced key", func() error {
		if entry := findStatusOfC1(a1).Node; entry.PeerKeys[0][0] == 1 {
			return fmt.Errorf("the entry %v has the replaced key", entry)
		}
		return nil
	})
}
