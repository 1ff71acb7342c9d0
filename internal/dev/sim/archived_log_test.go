package sim

import (
	"errors"
	"math"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/storage"
)

// All disks return to before the retirement of a key. The operator applies the archived log to one or all of them.
func TestArchivedLogKeepsAKeyRetiredThroughADataLoss(t *testing.T) {
	for _, firstUpdatedIndex := range []int{0, 4} {
		s := newScenario(t, Options{Seed: 1})
		s.requireWrite(s.machines[0], s.newPutOfC1(1))
		s.runFor(time.Second)
		var snapshots []snapshot
		for _, m := range s.machines {
			snapshots = append(snapshots, m.takeSnapshot())
		}
		s.requireWrite(s.machines[0], s.newPutOfC1(2))
		s.runFor(time.Second)
		source := s.machines[0].process
		base := source.disk.GetBasePosition()
		archived, _, err := source.disk.ReadEntriesAfter(base, source.node.GetView().GetReleasedIndex(), math.MaxUint64)
		testutil.RequireNoError(t, err)
		for index, m := range s.machines {
			if index >= firstUpdatedIndex {
				disk, err := storage.Open(snapshots[index].volume, storage.Options{Identity: m.getIdentity()})
				testutil.RequireNoError(t, err)
				testutil.RequireNoError(t, errors.Join(disk.ReplayEntries(archived[disk.GetAppliedPosition().Index-base.Index:]), disk.Close()))
			}
			m.restoreSnapshot(snapshots[index], false)
		}
		s.acceptDataLoss()
		s.runFor(failoverTimeout)
		if entry := findStatusOfC1(s.machines[0]).Node; !proto.Equal(entry, s.newEntryOfC1(2)) {
			t.Errorf("c1 has the former key %x", entry.PeerKeys)
		}
	}
}
