package metrics

import (
	"github.com/prometheus/client_golang/prometheus"

	pb "polaris.example/grantd/api/grantdv1"
)

// statusCollector exports the replica's status at each scrape.
type statusCollector struct{ getStatus func() *pb.GetStatusResponse }

// Describe sends nothing, which makes the collector unchecked: its series depend on the status.
func (statusCollector) Describe(chan<- *prometheus.Desc) {}

func (c statusCollector) Collect(output chan<- prometheus.Metric) {
	send := func(name, help string, valueType prometheus.ValueType, value float64, labels prometheus.Labels) {
		output <- prometheus.MustNewConstMetric(prometheus.NewDesc("grantd_"+name, help, nil, labels), valueType, value)
	}
	sendGauge := func(name, help string, value float64) { send(name, help, prometheus.GaugeValue, value, nil) }

	status := c.getStatus()
	send("build_info", "1 for the program's version.", prometheus.GaugeValue, 1, prometheus.Labels{"version": status.GetVersion()})
	if failure := status.GetError(); failure != nil {
		send(
			"not_ready",
			"1 for the reason why the replica cannot decide checks; absent while it can.",
			prometheus.GaugeValue,
			1,
			prometheus.Labels{"reason": failure.GetReason()},
		)
	}
	sendGauge("ready", "1 while the replica can decide checks.", convertBool(status.GetReady()))
	sendGauge("has_leader", "1 while the replica knows a leader.", convertBool(status.GetLeader() != ""))
	sendGauge("is_leader", "1 while the replica is the leader.", convertBool(status.GetLeader() == status.GetNode()))
	sendGauge("term", "The Raft term.", float64(status.GetTerm()))
	sendGauge("commit_index", "The last log index that is known to be committed.", float64(status.GetCommitIndex()))
	sendGauge("applied_index", "The last applied log index.", float64(status.GetAppliedIndex()))
	sendGauge("released_index", "The last log index that is visible to reads.", float64(status.GetReleasedIndex()))
	sendGauge("time_floor_seconds", "The committed time floor as Unix time.", float64(status.GetTimeFloor().AsTime().UnixMilli())/1000)
	sendGauge("lease_remaining_seconds", "How long checks remain local without a renewal.", status.GetLeaseRemaining().AsDuration().Seconds())
	sendGauge("grants_suspended", "1 while grants are suspended after a recovery with data loss.", convertBool(status.GetGrantsSuspended()))
	sendGauge("host_clock_stopped", "1 while the host's monotonic clock stands still.", convertBool(status.GetHostClockStopped()))
	sendGauge("outcome_mismatches", "Nodes that have derived other results from the same log.", float64(countOutcomeMismatches(status)))
	sendGauge("retained_stores", "Stores that the replica has kept after a divergence.", float64(len(status.GetRetainedStores())))
	sendGauge("disk_size_bytes", "The size of the data directory's file system.", float64(status.GetDiskSizeBytes()))
	sendGauge("disk_available_bytes", "The space that the replica can still use on that file system.", float64(status.GetDiskAvailableBytes()))
	for certificate, expiry := range map[string]int64{
		"server": status.GetServerCertificateExpiresAt().GetSeconds(), "ca": status.GetCaCertificateExpiresAt().GetSeconds(),
	} {
		send(
			"certificate_expiry_timestamp_seconds",
			"The end of the certificate's validity as Unix time.",
			prometheus.GaugeValue,
			float64(expiry),
			prometheus.Labels{"certificate": certificate},
		)
	}
	if interval := status.GetInterval(); interval != nil {
		width := interval.GetLatest().AsTime().Sub(interval.GetEarliest().AsTime())
		sendGauge("clock_uncertainty_seconds", "The width of the decision interval; absent while there is none.", width.Seconds())
	}
	resources := status.GetResources()
	sendGauge("disk_reserve_bytes", "The available disk space below which new grants are refused.", float64(resources.GetDiskReserveBytes()))
	sendGauge("memory_available_bytes", "The memory available to the replica.", float64(resources.GetMemoryAvailableBytes()))
	sendGauge("memory_reserve_bytes", "The available memory below which new grants are refused.", float64(resources.GetMemoryReserveBytes()))
	sendGauge("resources_low", "1 while the replica refuses new grants.", convertBool(resources.GetDiskLow() || resources.GetMemoryLow()))
	if archive := status.GetAuditArchive(); archive != nil {
		sendGauge("audit_archive_bytes", "The size of the audit segments that counts toward their budget.", float64(archive.GetSizeBytes()))
		sendGauge("audit_archive_budget_bytes", "The size beyond which the oldest audit segments are dropped.", float64(archive.GetBudgetBytes()))
		sendGauge("audit_archive_failing", "1 while audit segments cannot be sealed or deleted.", convertBool(archive.GetError() != ""))
		for cause, count := range map[string]uint64{
			"fetching": archive.GetFetchingRecordCount(), "over_budget": archive.GetOverBudgetRecordCount(), "lost": archive.GetLostRecordCount(),
		} {
			send("audit_missing_records", "Audit records that the voter lacks and that may be within the retention.",
				prometheus.GaugeValue, float64(count), prometheus.Labels{"cause": cause})
		}
	}
	if archive := status.GetLogArchive(); archive != nil {
		sendGauge("log_archive_bytes", "The size of the voter's log archive.", float64(archive.GetSizeBytes()))
		sendGauge("log_archive_index", "The last entry in the voter's log archive.", float64(archive.GetLastIndex()))
		sendGauge("log_archive_failing", "1 while the voter cannot archive the log.", convertBool(archive.GetError() != ""))
		sendGauge(
			"log_copied_index",
			"The last entry that backup follow has reported to this voter as stored.",
			float64(archive.GetCopiedIndex()),
		)
		send("log_archive_skipped_entries_total", "Entries that left the voter's Raft log before it had archived them.",
			prometheus.CounterValue, float64(archive.GetSkippedEntryCount()), nil)
	}
	collectProof(status.GetProof(), send)
	send("phase", "1 for the replica's current phase.", prometheus.GaugeValue, 1, prometheus.Labels{"phase": status.GetPhase()})
	if !status.GetDetailsWithheld() {
		sendGauge("grants", "Grants in memory, including ended ones that are retained.", float64(status.GetGrantCount()))
		sendGauge("quota_peak_utilization", "The highest recent usage of any subject's quota, as a fraction.", status.GetPeakQuotaUtilization())
		for path, count := range map[string]uint64{
			"lease": status.GetLeaseCheckCount(), "confirmation": status.GetConfirmedCheckCount(), "quorum": status.GetQuorumCheckCount(),
		} {
			send("check_reads_total", "Decided checks by read path.", prometheus.CounterValue, float64(count), prometheus.Labels{"path": path})
		}
	}
	if current := status.GetMembership(); current != nil {
		sendGauge("membership_voters", "Voters that count in quorums.", float64(len(current.GetVoters())))
		sendGauge("membership_reduced", "1 while two of six voters are standbys.", convertBool(len(current.GetStandbyVoters()) > 0))
		sendGauge("tolerated_failures", "How many more voters may fail without an outage; negative without a quorum.",
			float64(current.GetToleratedFailureCount()))
	}
	for _, node := range status.GetNodes() {
		labels := prometheus.Labels{"node": node.GetNode().GetName()}
		send("node_is_voter", "1 for a voter, 0 for a check replica.", prometheus.GaugeValue, convertBool(node.GetNode().GetVoter()), labels)
		send("node_reachable", "1 while messages from the node arrive.", prometheus.GaugeValue, convertBool(node.GetReachable()), labels)
		send(
			"node_holds_lease",
			"1 while the replica honors a lease of the node.",
			prometheus.GaugeValue,
			convertBool(node.GetHoldsLease()),
			labels,
		)
		send(
			"node_has_clock_evidence",
			"1 while the replica holds live clock evidence of the node.",
			prometheus.GaugeValue,
			convertBool(node.GetInterval() != nil),
			labels,
		)
		send(
			"node_applied_index",
			"The last log index that the node reported as applied.",
			prometheus.GaugeValue,
			float64(node.GetAppliedIndex()),
			labels,
		)
	}
}

func countOutcomeMismatches(status *pb.GetStatusResponse) (count int) {
	for _, node := range status.GetNodes() {
		if node.GetOutcomeMismatchIndex() != 0 {
			count++
		}
	}
	return count
}

func convertBool(value bool) float64 {
	if value {
		return 1
	}
	return 0
}
