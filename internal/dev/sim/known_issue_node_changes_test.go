package sim

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"polaris.example/grantd/internal/base/testutil"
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
