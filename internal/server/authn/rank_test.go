package authn

import (
	"slices"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
)

func TestAllConnectionsOfAHostPrecedeThoseOfLaterHosts(t *testing.T) {
	var ranks hostRanks
	start := time.Unix(1_800_000_000, 0)
	firstOfA, firstOfB := ranks.addConnection("a", start), ranks.addConnection("b", start)
	secondOfB, secondOfA := ranks.addConnection("b", start.Add(time.Second)), ranks.addConnection("a", start.Add(time.Hour))
	ranks.removeConnection("a")
	ranks.removeConnection("a")
	reconnectedA := ranks.addConnection("a", start.Add(2*time.Hour))
	ofOtherListener := new(hostRanks).addConnection("c", start.Add(3*time.Hour))

	expectedOrder := []int64{0, firstOfA, secondOfA, firstOfB, secondOfB, reconnectedA, ofOtherListener}
	if !slices.IsSorted(expectedOrder) || len(slices.Compact(slices.Clone(expectedOrder))) < len(expectedOrder) {
		t.Errorf("the ranks are %v, expected them to ascend", expectedOrder)
	}
	for _, hostName := range []string{"a", "b", "b"} {
		ranks.removeConnection(hostName)
	}
	testutil.RequireEqual(t, "the count of hosts without a connection", len(ranks.hosts), 0)
}
