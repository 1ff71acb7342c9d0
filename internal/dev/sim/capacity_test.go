package sim

import (
	"fmt"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/wire"
)

func TestCapacityIsScarceOnlyWithoutASpareMajority(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	const spare = wire.Capacity_CAPACITY_SPARE
	for position, expected := range []wire.Capacity{spare, spare, wire.Capacity_CAPACITY_SCARCE} {
		scarce := s.machines[position]
		scarce.process.postEvent(func() { scarce.process.node.SetResources(false, true) })
		s.runFor(time.Second)
		for _, m := range s.machines {
			description := fmt.Sprintf("capacity at %s with %d scarce voters", m.name, position+1)
			testutil.RequireEqual(t, description, m.process.disk.GetMachine().GetSummary().EncodeProgress().Capacity, expected)
		}
	}
}
