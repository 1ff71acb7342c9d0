//go:build integration

package clock_test

import (
	"fmt"
	"testing"
	"time"

	"polaris.example/grantd/internal/replica/witness"
)

func TestVotersOfOneSiteRepairShortFreezes(t *testing.T) {
	const millisecond = time.Millisecond
	for _, voterCount := range []int{5, 6} {
		for _, test := range []struct{ siteDelay, freeze, gap time.Duration }{
			{nearSiteDelay, 5 * millisecond, 150 * millisecond},
			{nearSiteDelay, 20 * millisecond, 50 * millisecond},
			{nearSiteDelay, 20 * millisecond, 400 * millisecond},
			{farSiteDelay, 70 * millisecond, 200 * millisecond},
			{farSiteDelay, 200 * millisecond, 500 * millisecond},
		} {
			t.Run(fmt.Sprint(voterCount, " voters ", []time.Duration{test.siteDelay, test.freeze, test.gap}), func(t *testing.T) {
				t.Parallel()
				c := newFullCluster(t, voterCount, test.siteDelay)
				c.hasFastSiteLinks = true
				c.runFor(settleDuration, nil)
				c.freezeInTurn(1, test.freeze, test.gap)
				if count := c.countServingVoters(2*test.siteDelay + 60*millisecond); count != voterCount {
					t.Fatalf("%d voters serve, expected %d", count, voterCount)
				}
			})
		}
	}
}

// Each step looks like a short freeze to its own replica, and a fast timebase confirms that to the other voter of its site.
func TestSharedBoundFollowsNoSmallSteps(t *testing.T) {
	const stepCount, maxLead = 50, 100 * time.Millisecond
	for _, siteDelay := range []time.Duration{0, nearSiteDelay} {
		for _, stagger := range []time.Duration{0, 100 * time.Millisecond} {
			for _, hostRate := range []float64{1, 1.05} {
				t.Run(fmt.Sprint(siteDelay, " every ", stagger, " at rate ", hostRate), func(t *testing.T) {
					t.Parallel()
					c := newFullCluster(t, voterCount, siteDelay)
					// A step below the width of an interval can put the floor ahead of true time.
					c.hasFastSiteLinks, c.isFloorFixed = true, true
					for _, node := range []*testNode{c.nodes[0], c.nodes[2]} {
						node.host = node.host.ChangeRate(c.elapsed, hostRate)
					}
					for index := range time.Duration(stepCount) {
						for _, node := range c.nodes {
							c.setFault(node, witness.Fault{Offset: (index + 1) * 10 * time.Millisecond})
							c.runFor(stagger, nil)
						}
						c.runFor(300*time.Millisecond, nil)
					}
					for _, node := range []*testNode{c.nodes[1], c.nodes[3], c.nodes[4]} {
						interval, err := node.estimate.GetInterval(c.readClocks(node), 0, 0)
						if lead := interval.Earliest.Sub(c.getTrueTime()); err != nil || lead > maxLead {
							t.Errorf("%s: the lower bound is %v ahead of true time, with error %v", node.name, lead, err)
						}
					}
				})
			}
		}
	}
}
