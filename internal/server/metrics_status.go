package server

import (
	"github.com/prometheus/client_golang/prometheus"
)

// statusCollector exports the Backend's status at each scrape.
type statusCollector struct{ backend Backend }

// Describe sends nothing, which makes the collector unchecked: its series depend on the status.
func (statusCollector) Describe(chan<- *prometheus.Desc) {}

func (c statusCollector) Collect(output chan<- prometheus.Metric) {
	send := func(name, help string, valueType prometheus.ValueType, value float64, labels prometheus.Labels) {
		output <- prometheus.MustNewConstMetric(prometheus.NewDesc("grantd_"+name, help, nil, labels), valueType, value)
	}
	sendGauge := func(name, help string, value float64) { send(name, help, prometheus.GaugeValue, value, nil) }

	status := c.backend.GetStatus()
	sendGauge("ready", "1 while the replica can decide checks.", convertBool(status.GetReady()))
	sendGauge("has_leader", "1 while the replica knows a leader.", convertBool(status.GetLeader() != ""))
	sendGauge("is_leader", "1 while the replica is the leader.", convertBool(status.GetLeader() == status.GetNode()))
	sendGauge("term", "The Raft term.", float64(status.GetTerm()))
	sendGauge("applied_index", "The last applied log index.", float64(status.GetAppliedIndex()))
	sendGauge("released_index", "The last log index that is visible to reads.", float64(status.GetReleasedIndex()))
	sendGauge("time_floor_seconds", "The committed time floor as Unix time.", float64(status.GetTimeFloor().AsTime().UnixMilli())/1000)
	sendGauge("lease_remaining_seconds", "How long checks remain local without a renewal.", status.GetLeaseRemaining().AsDuration().Seconds())
	sendGauge("grants", "Grants in memory, including ended ones that are retained.", float64(status.GetGrantCount()))
	sendGauge("grants_suspended", "1 while grants are suspended after a recovery with data loss.", convertBool(status.GetGrantsSuspended()))
	if interval := status.GetInterval(); interval != nil {
		width := interval.GetLatest().AsTime().Sub(interval.GetEarliest().AsTime())
		sendGauge("clock_uncertainty_seconds", "The width of the decision interval; absent while there is none.", width.Seconds())
	}
	send("phase", "1 for the replica's current phase.", prometheus.GaugeValue, 1, prometheus.Labels{"phase": status.GetPhase()})
	for path, count := range map[string]uint64{"lease": status.GetLeaseCheckCount(), "quorum": status.GetQuorumCheckCount()} {
		send("check_reads_total", "Decided checks by read path.", prometheus.CounterValue, float64(count), prometheus.Labels{"path": path})
	}
	for _, node := range status.GetNodes() {
		labels := prometheus.Labels{"node": node.GetNode().GetName()}
		send("node_reachable", "1 while messages from the node arrive.", prometheus.GaugeValue, convertBool(node.GetReachable()), labels)
		send("node_holds_lease", "1 while the replica honors a lease of the node.", prometheus.GaugeValue, convertBool(node.GetHoldsLease()), labels)
		send("node_applied_index", "The last log index that the node reported as applied.", prometheus.GaugeValue, float64(node.GetAppliedIndex()), labels)
	}
}

func convertBool(value bool) float64 {
	if value {
		return 1
	}
	return 0
}
