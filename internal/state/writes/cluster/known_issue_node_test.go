package cluster_test

import (
	"errors"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/statetest"
)

// The write of a command that read the entry before "node retire-keys" arrives after it.
func TestKnownIssueDelayedUpdateRestoresARetiredKey(t *testing.T) {
	f := statetest.NewFixture(t)
	rotating := statetest.NewNode("a1", true, 1)
	rotating.PeerKeys = append([][]byte{make([]byte, 32)}, rotating.PeerKeys...)
	f.ExpectWrite("admin", f.NewPutNode(rotating), statetest.Succeeded)
	delayed := f.NewPutNode(rotating)
	delayed.GetPutNode().KeepsNewestKeys = true
	f.ExpectWrite("admin", f.NewPutNode(statetest.NewNode("a1", true, 1)), statetest.Succeeded)
	f.ExpectWrite("admin", delayed, statetest.Succeeded)
	testutil.ExpectFailure(t, "the retired key", func() error {
		if len(f.Machine.GetSummary().Nodes[0].PeerKeys) > 1 {
			return errors.New("a1 has the retired key again")
		}
		return nil
	})
}
