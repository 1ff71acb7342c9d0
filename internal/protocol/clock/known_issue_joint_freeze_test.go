//go:build integration

package clock_test

import (
	"fmt"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
)

// The three voters hear no other voter after their freeze, so they observe the same as after a correction of their witnesses.
func TestKnownIssueJointFreezeOfThreeVotersEndsTheCoverOfAStepBack(t *testing.T) {
	const step = -1500 * time.Millisecond
	c := newFullCluster(t, voterCount, nearSiteDelay)
	c.stepWitnesses(c.nodes, step)
	c.runFor(2*settleDuration, nil)
	c.requireReason("", c.nodes...)
	for _, node := range c.nodes[3:] {
		node.isDown = true
	}
	frozen := c.nodes[:3]
	c.freezeTogether(frozen, step.Abs())
	c.runFor(4*time.Second, nil)
	testutil.ExpectFailure(t, "does not contain true time", func() error {
		for _, node := range frozen {
			if interval, err := node.estimate.GetInterval(c.readClocks(node), 0, c.floor); err == nil && !interval.Contains(c.getTrueTime()) {
				return fmt.Errorf("%s: interval %v does not contain true time %v", node.name, interval, c.getTrueTime())
			}
		}
		return nil
	})
}
