package admin

import (
	"fmt"
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
)

func TestAcceptedTimeNeedsThreeWitnessesThatAgreeWithTheOperator(t *testing.T) {
	const tolerance, roundTrip, wrong = 100 * time.Millisecond, 20 * time.Millisecond, 130 * time.Millisecond
	now := model.Interval{Earliest: model.Time(1000 * time.Hour), Latest: model.Time(1000 * time.Hour)}
	reference := referenceClock{interval: now.Advance(-tolerance, tolerance), readAt: time.Now()}
	for name, test := range map[string]struct {
		offsets       []time.Duration
		editStatus    func(*pb.GetStatusResponse)
		expectedError string
	}{
		"two are wrong":     {offsets: []time.Duration{time.Hour, -time.Hour, 0, tolerance, -tolerance}},
		"three are ahead":   {[]time.Duration{wrong, wrong, wrong, 0, 0}, nil, "node0 +0.120 s"},
		"three are behind":  {[]time.Duration{-wrong, -wrong, -wrong, 0, 0}, nil, "node0 -0.140 s"},
		"silent witness":    {make([]time.Duration, 3), func(s *pb.GetStatusResponse) { s.WitnessInterval = nil }, "silent witness"},
		"check replica":     {make([]time.Duration, 3), func(s *pb.GetStatusResponse) { s.Nodes[0].Node.Voter = false }, "fewer than three"},
		"unconfirmed disks": {make([]time.Duration, 3), func(s *pb.GetStatusResponse) { s.StepRecoverySubject = "recovery:1" }, "confirm-disks"},
	} {
		t.Run(name, func(t *testing.T) {
			var samples []witnessSample
			for index, offset := range test.offsets {
				node := &pb.NodeStatus{Node: &pb.Node{Name: fmt.Sprint("node", index), Voter: true}}
				signed := now.Advance(time.Second+offset, time.Second+offset).ToProto()
				status := &pb.GetStatusResponse{Node: node.Node.Name, Nodes: []*pb.NodeStatus{node}, WitnessInterval: signed}
				samples = append(samples, witnessSample{StatusReport{Status: status}, reference.readAt.Add(time.Second), roundTrip})
			}
			if test.editStatus != nil {
				test.editStatus(samples[0].Status)
			}
			switch selected, err := selectWitnessClock(samples, reference); {
			case test.expectedError == "" && (err != nil || selected.interval != reference.interval || selected.readAt != reference.readAt):
				t.Errorf("got %v with the error %v, expected %v", selected, err, reference)
			case !strings.Contains(fmt.Sprint(err), test.expectedError):
				t.Errorf("got the error %v, expected one with %q", err, test.expectedError)
			}
		})
	}
}
