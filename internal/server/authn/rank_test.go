package authn

import (
	"slices"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
)

func TestConnectionsAreRankedByHostAndThenByAge(t *testing.T) {
	ranks := hostRanks{hosts: map[string]*connectedHost{}}
	firstOfA := ranks.addConnection("a")
	firstOfB := ranks.addConnection("b")
	secondOfA := ranks.addConnection("a")
	ranks.removeConnection("a")
	ranks.removeConnection("a")
	testutil.RequireEqual(t, "host count", len(ranks.hosts), 1)
	reconnectedA := ranks.addConnection("a")
	if order := []int64{1, firstOfA, secondOfA, firstOfB, reconnectedA}; !slices.IsSorted(order) || firstOfA == secondOfA {
		t.Errorf("ranks = %d, expected them to ascend", order)
	}
}
