package admin

import (
	"fmt"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
)

func TestThreeWitnessesFarFromTheOperatorsClockAreRefused(t *testing.T) {
	now := model.Interval{Earliest: model.Time(1000 * time.Hour), Latest: model.Time(1000 * time.Hour)}
	for _, test := range []struct {
		offsets   []time.Duration
		isRefused bool
	}{
		{[]time.Duration{time.Hour, time.Hour, time.Second, 0, 0}, false},
		{[]time.Duration{time.Minute, time.Minute, time.Minute, 0, 0}, true},
		{[]time.Duration{-time.Minute, -time.Minute, -time.Minute}, true},
	} {
		var nodes []*pb.NodeStatus
		for index, offset := range test.offsets {
			nodes = append(nodes, &pb.NodeStatus{
				Node: &pb.Node{Name: fmt.Sprint("node", index), Voter: true}, Interval: now.Advance(offset, offset).ToProto(),
			})
		}
		reports := []StatusReport{{}}
		for _, node := range nodes {
			reports = append(reports, StatusReport{Status: &pb.GetStatusResponse{Node: node.Node.Name, Nodes: nodes}})
		}
		if err := compareWitnessTimes(reports, now); (err != nil) != test.isRefused {
			t.Errorf("the offsets %v yield the error %v; a refusal is expected to be %v", test.offsets, err, test.isRefused)
		}
	}
}
