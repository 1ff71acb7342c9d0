package admin

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/model"
)

// A replica cannot know how long an accepted time has traveled. The command can: it reads each witness within a round trip.

// witnessSampleCount includes one call that opens the connection.
const witnessSampleCount = 4

// referenceClock is a time that was within interval at readAt.
type referenceClock struct {
	interval model.Interval
	readAt   time.Time
	// comparison has the witness_interval and reference_interval from which selectWitnessClock derived this clock.
	comparison *pb.AcceptTimeRequest
}

func (r referenceClock) getInterval(at time.Time) model.Interval {
	return r.interval.Advance(at.Sub(r.readAt), at.Sub(r.readAt))
}

func getCenter(interval model.Interval) model.Time {
	return interval.Earliest.Add(interval.GetWidth() / 2)
}

// witnessSample is a status from the roundTrip after sentAt, or the error of its request.
type witnessSample struct {
	StatusReport
	sentAt    time.Time
	roundTrip time.Duration
}

// sampleWitnesses returns each node's status with the shortest round trip.
func (c *Cluster) sampleWitnesses(ctx context.Context) []witnessSample {
	var targets []Target
	var failedSamples []witnessSample
	for _, report := range c.CollectClusterStatuses(ctx) {
		if report.Err == nil {
			targets = append(targets, report.Target)
		} else {
			failedSamples = append(failedSamples, witnessSample{StatusReport: report})
		}
	}
	ctx, cancel := context.WithTimeout(ctx, c.getCallTimeout())
	defer cancel()
	samples := make([]witnessSample, len(targets))
	failures := callEachNode(c.Config, targets, func(index int, node *client.Client) error {
		for range witnessSampleCount {
			best, sentAt := &samples[index], time.Now()
			status, err := node.GetStatus(ctx)
			if err != nil {
				return err
			}
			if roundTrip := time.Since(sentAt); best.Status == nil || roundTrip < best.roundTrip {
				best.Status, best.sentAt, best.roundTrip = status, sentAt, roundTrip
			}
		}
		return nil
	})
	for index, err := range failures {
		samples[index].Target, samples[index].Err = targets[index], err
	}
	return append(samples, failedSamples...)
}

func findOwnEntry(status *pb.GetStatusResponse) *pb.NodeStatus {
	for _, node := range status.GetNodes() {
		if node.GetNode().GetName() == status.GetNode() {
			return node
		}
	}
	return nil
}

// selectWitnessClock fails unless the witnesses of witnessQuorum voters agree with reference.
// It returns their median, advanced by the time that a request needs to reach that voter.
func selectWitnessClock(samples []witnessSample, reference referenceClock) (referenceClock, error) {
	var offsets []time.Duration
	var findings []string
	comparison := &pb.AcceptTimeRequest{}
	unconfirmedCount, isCounted := 0, map[string]bool{}
	for _, sample := range samples {
		own, signed := findOwnEntry(sample.Status), sample.Status.GetWitnessInterval()
		expected := reference.getInterval(sample.sentAt)
		switch {
		case sample.Status == nil:
			findings = append(findings, sample.GetName()+" gives no status")
		case !own.GetNode().GetVoter() || isCounted[sample.GetName()]:
		case signed == nil:
			findings = append(findings, sample.GetName()+" has a silent witness")
		default:
			offset := getCenter(model.IntervalFromProto(signed)).Sub(getCenter(expected))
			findings = append(findings, fmt.Sprintf("%s %+.3f s", sample.GetName(), (offset-sample.roundTrip/2).Seconds()))
			if model.IntervalFromProto(signed).Overlaps(expected.Advance(0, sample.roundTrip)) {
				comparison.WitnessInterval, comparison.ReferenceInterval = signed, expected.Advance(0, sample.roundTrip).ToProto()
				if offsets = append(offsets, offset); hasUnconfirmedStep(sample.StatusReport) {
					unconfirmedCount++
				}
			}
		}
		isCounted[sample.Status.GetNode()] = true
	}
	switch {
	case len(samples) > 0 && !slices.ContainsFunc(samples, func(sample witnessSample) bool { return sample.Status != nil }):
		return referenceClock{}, samples[0].Err
	case len(offsets) < witnessQuorum:
		return referenceClock{}, fmt.Errorf("fewer than three witnesses agree with the time %s (%s); "+
			"correct their time source, or raise --tolerance if that time is less accurate",
			getCenter(reference.interval).ToTime().Format(time.RFC3339), strings.Join(findings, ", "))
	case len(offsets)-unconfirmedCount < witnessQuorum:
		return referenceClock{}, errStepUnconfirmed
	}
	slices.Sort(offsets)
	median := offsets[len(offsets)/2]
	return referenceClock{interval: reference.interval.Advance(median, median), readAt: reference.readAt, comparison: comparison}, nil
}
