package admin

import (
	"context"
	"fmt"
	"strings"
	"time"

	"polaris.example/grantd/internal/model"
)

const (
	// maxWitnessError is how far a witness may be from the operator's clock.
	maxWitnessError = 10 * time.Second
	// witnessQuorum witnesses can make the cluster adopt a time.
	witnessQuorum = 3
)

// VerifyWitnessTime fails if the cluster could adopt a time that is far from presentTime. After a reboot of
// many machines no node has measured the elapsed time, so only the operator's clock can show that the witnesses are wrong.
func (c *Cluster) VerifyWitnessTime(ctx context.Context, presentTime model.Time) error {
	startedAt := time.Now()
	reports := c.CollectClusterStatuses(ctx)
	return compareWitnessTimes(reports, model.Interval{Earliest: presentTime, Latest: presentTime.Add(time.Since(startedAt))})
}

func compareWitnessTimes(reports []StatusReport, collectedDuring model.Interval) error {
	expected := collectedDuring.Advance(-maxWitnessError, maxWitnessError)
	var wrongTimes []string
	for _, report := range reports {
		for _, node := range report.Status.GetNodes() {
			signed := node.GetInterval().GetLatest()
			isOwnWitness := node.GetNode().GetVoter() && node.GetNode().GetName() == report.Status.GetNode()
			if isOwnWitness && signed != nil && !expected.Contains(model.TimeFromProto(signed)) {
				wrongTimes = append(wrongTimes, report.Status.GetNode()+" has "+signed.AsTime().Format(time.RFC3339))
			}
		}
	}
	if len(wrongTimes) < witnessQuorum {
		return nil
	}
	return fmt.Errorf("the witnesses are over %v from the present time %s (%s); correct their time source, or pass --time if they are right",
		maxWitnessError, collectedDuring.Earliest.ToTime().Format(time.RFC3339), strings.Join(wrongTimes, ", "))
}
