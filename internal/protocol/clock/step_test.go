package clock_test

import (
	"testing"
	"time"

	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/replica/witness"
)

// In an hour the drift bound widens each end of a baseline by 1.8 s.
func TestRefusalOfAStepLastsUntilItIsUndone(t *testing.T) {
	for step, expected := range map[time.Duration]string{
		-2500 * time.Millisecond: apierror.ClockRolledBack,
		6 * time.Second:          apierror.ClockDisagreement,
	} {
		t.Run(step.String(), func(t *testing.T) {
			c, _ := newServingCluster(t)
			for _, node := range c.nodes {
				c.setFault(node, witness.Fault{Offset: step})
			}
			c.runFor(settleDuration, nil)
			c.requireReason(expected, c.nodes...)
			for range 48 {
				c.elapsed += 15 * time.Minute
				c.runFor(300*time.Millisecond, nil)
				for _, node := range c.nodes {
					if _, err := c.getInterval(node); err == nil {
						t.Fatalf("%s has an interval after %v, expected a refusal", node.name, c.elapsed)
					}
				}
			}
			for _, node := range c.nodes {
				c.setFault(node, witness.Fault{})
			}
			c.runFor(settleDuration, nil)
			c.requireReason("", c.nodes...)
		})
	}
}
