package console

import (
	"fmt"
	"slices"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/doctor"
)

const (
	// minBarPercent keeps a narrow interval visible.
	minBarPercent = 0.6
	// maxAxisHalfWidth keeps one wrong clock from shrinking the other bars to nothing.
	maxAxisHalfWidth = time.Second
)

// bar is an interval on the clock axis, in percent of the axis.
type bar struct {
	Left, Width float64
	// Label gives the midpoint's offset from the axis origin, and the uncertainty.
	Label string
	// IsDisjoint is true if the interval misses the decision interval.
	IsDisjoint bool
}

// nodeRow is what the serving replica knows about one node.
type nodeRow struct {
	*pb.NodeStatus
	IsLeader, IsStandby bool
	// HasLease comes from the node's own status if there is one, because a voter honors a lease for longer than it lasts.
	HasLease bool
	// Zone is empty if the node has none or gave no status.
	Zone string
	// Health is "healthy", "unknown" or a doctor.Severity, and a class in the style sheet.
	Health string
	// Clock is nil without live evidence.
	Clock *bar
	// Lag is the number of log entries behind the most advanced node.
	Lag uint64
}

type clusterView struct {
	doctor.NodeDiagnosis
	// Decision is nil while the replica has no decision interval.
	Decision       *bar
	AxisHalfWidth  time.Duration
	Nodes          []nodeRow
	ReachableCount int
	// unknownVoters gave no status although some node hears from them. The tolerance counts no quorum of theirs, so it is a lower bound.
	unknownVoters []string
}

// DescribeTolerance says where the tolerance is only a lower bound.
func (v clusterView) DescribeTolerance() string {
	switch count := v.ToleratedFailureCount; {
	case len(v.unknownVoters) == 0:
		return v.NodeDiagnosis.DescribeTolerance()
	case count == nil || *count == 0:
		return "How many more failures the cluster tolerates is unknown, because this node has no status of " + joinList(v.unknownVoters) + "."
	default:
		return "The cluster tolerates at least " + formatCount(*count, "more failure") + "."
	}
}

// isHeardByAnyNode reports whether status, or one of its peer_statuses, has node as reachable.
func isHeardByAnyNode(status *pb.GetStatusResponse, node string) bool {
	return slices.ContainsFunc(status.GetNodes(), func(peer *pb.NodeStatus) bool {
		return peer.GetNode().GetName() == node && peer.GetReachable()
	}) || slices.ContainsFunc(status.GetPeerStatuses(), func(other *pb.GetStatusResponse) bool { return isHeardByAnyNode(other, node) })
}

func showCluster(p *page) error {
	status, err := p.admin.GetStatus(p.request.Context(), &pb.GetStatusRequest{IncludePeerStatuses: true})
	if err != nil {
		return err
	}
	p.Status = status
	return p.renderResult("cluster", newClusterView(status), nil)
}

// axis maps times around origin to percentages.
type axis struct {
	origin    time.Time
	halfWidth time.Duration
}

func getMidpoint(interval *pb.Interval) (midpoint time.Time, uncertainty time.Duration) {
	earliest := interval.GetEarliest().AsTime()
	uncertainty = interval.GetLatest().AsTime().Sub(earliest) / 2
	return earliest.Add(uncertainty), uncertainty
}

// newAxis centers on the first interval, and doubles its width until all fit, so that the scale rarely changes.
func newAxis(intervals []*pb.Interval) axis {
	result := axis{halfWidth: maxAxisHalfWidth / 200}
	for index, interval := range intervals {
		midpoint, uncertainty := getMidpoint(interval)
		if index == 0 {
			result.origin = midpoint
		}
		offset := min(midpoint.Sub(result.origin).Abs(), maxAxisHalfWidth)
		for result.halfWidth < maxAxisHalfWidth && result.halfWidth < offset+uncertainty {
			result.halfWidth = min(2*result.halfWidth, maxAxisHalfWidth)
		}
	}
	return result
}

// newBar returns nil for a nil interval, and puts one that is off the axis at its edge.
func (a axis) newBar(interval, decision *pb.Interval) *bar {
	if interval == nil {
		return nil
	}
	toPercent := func(instant time.Time) float64 {
		return min(max(50+50*instant.Sub(a.origin).Seconds()/a.halfWidth.Seconds(), 0), 100)
	}
	earliest, latest := interval.GetEarliest().AsTime(), interval.GetLatest().AsTime()
	midpoint, uncertainty := getMidpoint(interval)
	left := min(toPercent(earliest), 100-minBarPercent)
	return &bar{
		Left: left, Width: max(toPercent(latest)-left, minBarPercent),
		Label:      fmt.Sprintf("%+.1f ± %.1f ms", midpoint.Sub(a.origin).Seconds()*1000, uncertainty.Seconds()*1000),
		IsDisjoint: doctor.AreDisjoint(interval, decision),
	}
}

func newClusterView(status *pb.GetStatusResponse) clusterView {
	var intervals []*pb.Interval
	if status.GetInterval() != nil {
		intervals = append(intervals, status.GetInterval())
	}
	getAppliedIndex := func(node *pb.NodeStatus) uint64 {
		if node.GetNode().GetName() == status.GetNode() {
			return status.GetAppliedIndex()
		}
		return node.GetAppliedIndex()
	}
	var highestIndex uint64
	for _, node := range status.GetNodes() {
		highestIndex = max(highestIndex, getAppliedIndex(node))
		if node.GetInterval() != nil {
			intervals = append(intervals, node.GetInterval())
		}
	}
	clockAxis := newAxis(intervals)
	view := clusterView{Decision: clockAxis.newBar(status.GetInterval(), nil), AxisHalfWidth: clockAxis.halfWidth}
	view.NodeDiagnosis = doctor.DiagnoseFromNode(status, time.Now())
	for _, node := range status.GetNodes() {
		name := node.GetNode().GetName()
		own := findStatus(status, name)
		view.Nodes = append(view.Nodes, nodeRow{
			IsStandby:  view.Membership != nil && slices.Contains(view.Membership.StandbyVoters, name),
			HasLease:   own.GetLeaseRemaining().AsDuration() > 0 || own == nil && node.GetHoldsLease() && node.GetReachable(),
			Zone:       own.GetProof().GetZone(),
			NodeStatus: node, IsLeader: name == status.GetLeader(), Health: getHealth(view.Diagnosis, own, name),
			Clock: clockAxis.newBar(node.GetInterval(), status.GetInterval()), Lag: highestIndex - getAppliedIndex(node),
		})
		if own == nil && node.GetNode().GetVoter() && isHeardByAnyNode(status, name) {
			view.unknownVoters = append(view.unknownVoters, name)
		}
		if node.GetReachable() && !node.GetRepliesMissing() {
			view.ReachableCount++
		}
	}
	return view
}

// getHealth calls a node healthy only if its own status says so.
func getHealth(diagnosis doctor.Diagnosis, own *pb.GetStatusResponse, node string) string {
	for _, finding := range diagnosis.Findings {
		if slices.Contains(finding.Nodes, node) {
			return string(finding.Severity)
		}
	}
	switch {
	case own == nil:
		return "unknown"
	case own.GetReady():
		return "healthy"
	default:
		return string(doctor.Critical)
	}
}

// findStatus returns the status of node among status and its peer_statuses, or nil.
func findStatus(status *pb.GetStatusResponse, node string) *pb.GetStatusResponse {
	for _, answer := range append([]*pb.GetStatusResponse{status}, status.GetPeerStatuses()...) {
		if answer.GetNode() == node {
			return answer
		}
	}
	return nil
}
