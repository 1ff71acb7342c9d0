# promtool test rules alerts_test.yml
# Each case is healthy for ten minutes, and has its fault afterwards.
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - name: GrantdUnavailable, one ready replica suffices
    interval: 1m
    input_series:
      - {series: 'up{job="grantd",instance="a1"}', values: 1x30}
      - {series: 'grantd_ready{job="grantd",instance="a1"}', values: 1x9 0x20}
      - {series: 'grantd_ready{job="grantd",instance="a2"}', values: 0x30}
    alert_rule_test:
      - {eval_time: 9m, alertname: GrantdUnavailable}
      - eval_time: 20m
        alertname: GrantdUnavailable
        exp_alerts:
          - exp_labels: {severity: critical, job: grantd}
            exp_annotations: {summary: "No replica of grantd can decide checks, or none can be scraped."}
  - name: GrantdUnavailable, no replica can be scraped
    interval: 1m
    input_series:
      - {series: 'up{job="grantd",instance="a1"}', values: 1x9 0x20}
      - {series: 'grantd_ready{job="grantd",instance="a1"}', values: 1x9 stale}
    alert_rule_test:
      - {eval_time: 9m, alertname: GrantdUnavailable}
      - eval_time: 20m
        alertname: GrantdUnavailable
        exp_alerts:
          - exp_labels: {severity: critical, job: grantd}
            exp_annotations: {summary: "No replica of grantd can decide checks, or none can be scraped."}
  - name: GrantdNoLeader
    interval: 1m
    input_series:
      - {series: 'grantd_is_leader{job="grantd",instance="a1"}', values: 1x9 0x20}
      - {series: 'grantd_is_leader{job="grantd",instance="a2"}', values: 0x30}
    alert_rule_test:
      - {eval_time: 9m, alertname: GrantdNoLeader}
      - eval_time: 20m
        alertname: GrantdNoLeader
        exp_alerts:
          - exp_labels: {severity: critical, job: grantd}
            exp_annotations: {summary: "grantd has no leader, so writes and revocations fail."}
  - name: GrantdReplicasDiverged, a mismatch and then a retained store
    interval: 1m
    input_series:
      - {series: 'grantd_outcome_mismatches{job="grantd",instance="a1"}', values: 0x9 3x4 0x15}
      - {series: 'grantd_retained_stores{job="grantd",instance="a1"}', values: 0x14 2x15}
    alert_rule_test:
      - {eval_time: 9m, alertname: GrantdReplicasDiverged}
      - eval_time: 12m
        alertname: GrantdReplicasDiverged
        exp_alerts: &diverged
          - exp_labels: {severity: critical, job: grantd}
            exp_annotations: {summary: "Replicas of grantd have derived different results from the same log, so an acknowledged write may be lost."}
      - {eval_time: 20m, alertname: GrantdReplicasDiverged, exp_alerts: *diverged}
  - name: GrantdNoFaultTolerance, a check replica does not count
    interval: 1m
    input_series:
      - {series: 'grantd_node_has_clock_evidence{job="grantd",instance="a1",node="a1"}', values: 1x30}
      - {series: 'grantd_node_has_clock_evidence{job="grantd",instance="a1",node="a2"}', values: 1x30}
      - {series: 'grantd_node_has_clock_evidence{job="grantd",instance="a1",node="b1"}', values: 1x30}
      - {series: 'grantd_node_has_clock_evidence{job="grantd",instance="a1",node="b2"}', values: 1x9 0x20}
      - {series: 'grantd_node_has_clock_evidence{job="grantd",instance="a1",node="c1"}', values: 1x9 0x20}
      - {series: 'grantd_node_has_clock_evidence{job="grantd",instance="a1",node="r1"}', values: 1x30}
      - {series: 'grantd_node_is_voter{job="grantd",instance="a1",node="a1"}', values: 1x30}
      - {series: 'grantd_node_is_voter{job="grantd",instance="a1",node="a2"}', values: 1x30}
      - {series: 'grantd_node_is_voter{job="grantd",instance="a1",node="b1"}', values: 1x30}
      - {series: 'grantd_node_is_voter{job="grantd",instance="a1",node="b2"}', values: 1x30}
      - {series: 'grantd_node_is_voter{job="grantd",instance="a1",node="c1"}', values: 1x30}
      - {series: 'grantd_node_is_voter{job="grantd",instance="a1",node="r1"}', values: 0x30}
    alert_rule_test:
      - {eval_time: 9m, alertname: GrantdNoFaultTolerance}
      - eval_time: 20m
        alertname: GrantdNoFaultTolerance
        exp_alerts:
          - exp_labels: {severity: critical, job: grantd}
            exp_annotations: {summary: "One more failure of a voter or its clock stops grantd."}
  - name: GrantdClusterTimeWrong, the floor of a follower does not count
    interval: 1m
    input_series:
      - {series: 'grantd_is_leader{job="grantd",instance="a1"}', values: 1x30}
      - {series: 'grantd_time_floor_seconds{job="grantd",instance="a1"}', values: 0+60x9 4200+60x20}
      - {series: 'grantd_is_leader{job="grantd",instance="a2"}', values: 0x30}
      - {series: 'grantd_time_floor_seconds{job="grantd",instance="a2"}', values: 0x30}
    alert_rule_test:
      - {eval_time: 9m, alertname: GrantdClusterTimeWrong}
      - eval_time: 20m
        alertname: GrantdClusterTimeWrong
        exp_alerts:
          - exp_labels: {severity: critical, job: grantd}
            exp_annotations: {summary: "The time floor of grantd is more than 10 s from Prometheus's clock."}
  - name: GrantdReplicaDown, other jobs do not count
    interval: 1m
    input_series:
      - {series: 'up{job="grantd",instance="a1"}', values: 1x9 0x20}
      - {series: 'up{job="other",instance="a1"}', values: 0x30}
    alert_rule_test:
      - {eval_time: 9m, alertname: GrantdReplicaDown}
      - eval_time: 20m
        alertname: GrantdReplicaDown
        exp_alerts:
          - exp_labels: {severity: warning, job: grantd, instance: a1}
            exp_annotations: {summary: "a1 cannot be scraped."}
  - name: GrantdReplicaNotReady
    interval: 1m
    input_series:
      - {series: 'grantd_ready{job="grantd",instance="a1"}', values: 1x9 0x20}
    alert_rule_test:
      - {eval_time: 9m, alertname: GrantdReplicaNotReady}
      - eval_time: 20m
        alertname: GrantdReplicaNotReady
        exp_alerts:
          - exp_labels: {severity: warning, job: grantd, instance: a1}
            exp_annotations: {summary: "a1 refuses checks."}
  - name: GrantdLeaseLost, a cluster without leases does not count
    interval: 1m
    input_series:
      - {series: 'grantd_ready{job="grantd",instance="a1"}', values: 1x30}
      - {series: 'grantd_lease_remaining_seconds{job="grantd",instance="a1"}', values: 0.3x9 0x20}
      - {series: 'grantd_lease_remaining_seconds{job="grantd",instance="a2"}', values: 0.3x30}
      - {series: 'grantd_ready{job="grantd-quorum",instance="a1"}', values: 1x30}
      - {series: 'grantd_lease_remaining_seconds{job="grantd-quorum",instance="a1"}', values: 0x30}
    alert_rule_test:
      - {eval_time: 9m, alertname: GrantdLeaseLost}
      - eval_time: 20m
        alertname: GrantdLeaseLost
        exp_alerts:
          - exp_labels: {severity: warning, job: grantd, instance: a1}
            exp_annotations: {summary: "a1 has no lease, so each of its checks takes a quorum round."}
  - name: GrantdNoFaultTolerance, a quorum without a spare voter
    interval: 1m
    input_series:
      - {series: 'grantd_ready{job="grantd",instance="a1"}', values: 1x30}
      - {series: 'grantd_tolerated_failures{job="grantd",instance="a1"}', values: 1x9 0x20}
    alert_rule_test:
      - {eval_time: 9m, alertname: GrantdNoFaultTolerance}
      - eval_time: 20m
        alertname: GrantdNoFaultTolerance
        exp_alerts:
          - exp_labels: {severity: critical, job: grantd}
            exp_annotations: {summary: "One more failure of a voter or its clock stops grantd."}
  - name: GrantdMembershipReduced, the membership of a replica that is not ready does not count
    interval: 1m
    input_series:
      - {series: 'grantd_ready{job="grantd",instance="a1"}', values: 1x30}
      - {series: 'grantd_membership_reduced{job="grantd",instance="a1"}', values: 0x9 1x20}
      - {series: 'grantd_ready{job="grantd",instance="c1"}', values: 0x30}
      - {series: 'grantd_membership_reduced{job="grantd",instance="c1"}', values: 1x30}
    alert_rule_test:
      - {eval_time: 9m, alertname: GrantdMembershipReduced}
      - eval_time: 20m
        alertname: GrantdMembershipReduced
        exp_alerts:
          - exp_labels: {severity: warning, job: grantd}
            exp_annotations: {summary: "Two voters of grantd are standbys, so the loss of another site stops it."}
  - name: GrantdConfirmersMissing, a replica that uses its lease does not count
    interval: 1m
    input_series:
      - {series: 'grantd_confirmers_live{job="grantd",instance="a1"}', values: 1x9 0x20}
      - {series: 'grantd_confirmers_required{job="grantd",instance="a1"}', values: 1x30}
      - {series: 'grantd_proof{job="grantd",instance="a1",kind="quorum_round"}', values: 1x30}
      - {series: 'grantd_confirmers_live{job="grantd",instance="a2"}', values: 0x30}
      - {series: 'grantd_confirmers_required{job="grantd",instance="a2"}', values: 1x30}
      - {series: 'grantd_proof{job="grantd",instance="a2",kind="lease"}', values: 1x30}
    alert_rule_test:
      - {eval_time: 9m, alertname: GrantdConfirmersMissing}
      - eval_time: 20m
        alertname: GrantdConfirmersMissing
        exp_alerts:
          - exp_labels: {severity: warning, job: grantd, instance: a1}
            exp_annotations: {summary: "a1 has too few confirmers, so each of its checks takes a quorum round."}
  - name: GrantdClockUncertain
    interval: 1m
    input_series:
      - {series: 'grantd_clock_uncertainty_seconds{job="grantd",instance="a1"}', values: 0.08x9 0.3x20}
    alert_rule_test:
      - {eval_time: 9m, alertname: GrantdClockUncertain}
      - eval_time: 20m
        alertname: GrantdClockUncertain
        exp_alerts:
          - exp_labels: {severity: warning, job: grantd, instance: a1}
            exp_annotations: {summary: "The decision interval of a1 is wider than 250 ms, half of the default limit."}
  - name: GrantdHostClockStopped
    interval: 1m
    input_series:
      - {series: 'grantd_host_clock_stopped{job="grantd",instance="a1"}', values: 0x9 1x20}
    alert_rule_test:
      - {eval_time: 9m, alertname: GrantdHostClockStopped}
      - eval_time: 20m
        alertname: GrantdHostClockStopped
        exp_alerts:
          - exp_labels: {severity: warning, job: grantd, instance: a1}
            exp_annotations: {summary: "The monotonic clock of a1 stands still."}
  - name: GrantdApplyLag
    interval: 1m
    input_series:
      - {series: 'grantd_commit_index{job="grantd",instance="a1"}', values: 1010x9 2000x20}
      - {series: 'grantd_applied_index{job="grantd",instance="a1"}', values: 1000x30}
    alert_rule_test:
      - {eval_time: 9m, alertname: GrantdApplyLag}
      - eval_time: 20m
        alertname: GrantdApplyLag
        exp_alerts:
          - exp_labels: {severity: warning, job: grantd, instance: a1}
            exp_annotations: {summary: "a1 has more than 100 committed entries to apply."}
  - name: GrantdReleaseLag, a recovering replica does not count
    interval: 1m
    input_series:
      - {series: 'grantd_ready{job="grantd",instance="a1"}', values: 1x30}
      - {series: 'grantd_applied_index{job="grantd",instance="a1"}', values: 1010x9 2000x20}
      - {series: 'grantd_released_index{job="grantd",instance="a1"}', values: 1000x30}
      - {series: 'grantd_ready{job="grantd",instance="a2"}', values: 0x30}
      - {series: 'grantd_applied_index{job="grantd",instance="a2"}', values: 1000x30}
      - {series: 'grantd_released_index{job="grantd",instance="a2"}', values: 0x30}
    alert_rule_test:
      - {eval_time: 9m, alertname: GrantdReleaseLag}
      - eval_time: 20m
        alertname: GrantdReleaseLag
        exp_alerts:
          - exp_labels: {severity: warning, job: grantd, instance: a1}
            exp_annotations: {summary: "a1 has applied more than 100 entries that are not released, so writes wait."}
  - name: GrantdLeaderChanges
    interval: 1m
    input_series:
      - {series: 'grantd_term{job="grantd",instance="a1"}', values: 1x4 2x4 3+1x20}
    alert_rule_test:
      - {eval_time: 9m, alertname: GrantdLeaderChanges}
      - eval_time: 20m
        alertname: GrantdLeaderChanges
        exp_alerts:
          - exp_labels: {severity: warning, job: grantd}
            exp_annotations: {summary: "grantd held more than three elections in 15 minutes."}
  - name: GrantdOverloaded
    interval: 1m
    input_series:
      - {series: 'grantd_errors_total{job="grantd",instance="a1",reason="OVERLOADED"}', values: 0x9 0+600x20}
      - {series: 'grantd_errors_total{job="grantd",instance="a1",reason="PERMISSION_DENIED"}', values: 0+600x30}
    alert_rule_test:
      - {eval_time: 9m, alertname: GrantdOverloaded}
      - eval_time: 20m
        alertname: GrantdOverloaded
        exp_alerts:
          - exp_labels: {severity: warning, job: grantd, instance: a1, reason: OVERLOADED}
            exp_annotations: {summary: "a1 refuses calls as overloaded."}
  - name: GrantdDiskLow
    interval: 1m
    input_series:
      - {series: 'grantd_disk_available_bytes{job="grantd",instance="a1"}', values: 50x9 10x20}
      - {series: 'grantd_disk_size_bytes{job="grantd",instance="a1"}', values: 100x30}
    alert_rule_test:
      - {eval_time: 9m, alertname: GrantdDiskLow}
      - eval_time: 20m
        alertname: GrantdDiskLow
        exp_alerts:
          - exp_labels: {severity: warning, job: grantd, instance: a1}
            exp_annotations: {summary: "a1 has less than 15% of its disk available."}
  - name: GrantdAuditBudgetLow
    interval: 1m
    input_series:
      - {series: 'grantd_audit_archive_bytes{job="grantd",instance="a1"}', values: 70x59 81x60}
      - {series: 'grantd_audit_archive_budget_bytes{job="grantd",instance="a1"}', values: 100x120}
    alert_rule_test:
      - {eval_time: 59m, alertname: GrantdAuditBudgetLow}
      - eval_time: 110m
        alertname: GrantdAuditBudgetLow
        exp_alerts:
          - exp_labels: {severity: warning, job: grantd, instance: a1}
            exp_annotations: {summary: "The audit archive of a1 uses 80% of its disk budget, or will exceed it within a day."}
  - name: GrantdAuditBudgetLow by growth
    interval: 1m
    input_series:
      - {series: 'grantd_audit_archive_bytes{job="grantd",instance="a1"}', values: 10x59 10+1x60}
      - {series: 'grantd_audit_archive_budget_bytes{job="grantd",instance="a1"}', values: 1000x120}
    alert_rule_test:
      - {eval_time: 59m, alertname: GrantdAuditBudgetLow}
      - eval_time: 110m
        alertname: GrantdAuditBudgetLow
        exp_alerts:
          - exp_labels: {severity: warning, job: grantd, instance: a1}
            exp_annotations: {summary: "The audit archive of a1 uses 80% of its disk budget, or will exceed it within a day."}
  - name: GrantdAuditRecordsDropped
    interval: 1m
    input_series:
      - {series: 'grantd_audit_missing_records{job="grantd",instance="a1",cause="over_budget"}', values: 0x9 500x20}
    alert_rule_test:
      - {eval_time: 9m, alertname: GrantdAuditRecordsDropped}
      - eval_time: 15m
        alertname: GrantdAuditRecordsDropped
        exp_alerts:
          - exp_labels: {severity: critical, job: grantd, instance: a1}
            exp_annotations: {summary: "a1 has dropped audit records before their age to stay within its disk budget."}
  - name: GrantdAuditArchiveFailing
    interval: 1m
    input_series:
      - {series: 'grantd_audit_archive_failing{job="grantd",instance="a1"}', values: 0x9 1x20}
    alert_rule_test:
      - {eval_time: 9m, alertname: GrantdAuditArchiveFailing}
      - eval_time: 15m
        alertname: GrantdAuditArchiveFailing
        exp_alerts:
          - exp_labels: {severity: critical, job: grantd, instance: a1}
            exp_annotations: {summary: "a1 cannot seal audit records."}
  - name: GrantdLogArchiveFailing
    interval: 1m
    input_series:
      - {series: 'grantd_log_archive_failing{job="grantd",instance="a1"}', values: 0x9 1x20}
      - {series: 'grantd_log_archive_index{job="grantd",instance="a2"}', values: 0+60x6 360x20}
      - {series: 'grantd_applied_index{job="grantd",instance="a2"}', values: 0+60x30}
    alert_rule_test:
      - {eval_time: 14m, alertname: GrantdLogArchiveFailing}
      - eval_time: 16m
        alertname: GrantdLogArchiveFailing
        exp_alerts:
          - exp_labels: {severity: warning, job: grantd, instance: a1}
            exp_annotations: {summary: "a1 cannot archive the log."}
          - exp_labels: {severity: warning, job: grantd, instance: a2}
            exp_annotations: {summary: "a2 cannot archive the log."}
  - name: GrantdLogNotCopied
    interval: 1m
    input_series:
      - {series: 'grantd_log_copied_index{job="grantd",instance="a1"}', values: 0x60}
      - {series: 'grantd_log_copied_index{job="grantd",instance="a2"}', values: 0+60x20 1200x40}
    alert_rule_test:
      - {eval_time: 25m, alertname: GrantdLogNotCopied}
      - eval_time: 32m
        alertname: GrantdLogNotCopied
        exp_alerts:
          - exp_labels: {severity: warning, job: grantd}
            exp_annotations: {summary: "No backup follow copies the log, so a restore would lose the recent writes."}
  - name: GrantdMemoryLow
    interval: 1m
    input_series:
      - {series: 'grantd_memory_available_bytes{job="grantd",instance="a1"}', values: 900x9 150x20}
      - {series: 'grantd_memory_reserve_bytes{job="grantd",instance="a1"}', values: 100x30}
    alert_rule_test:
      - {eval_time: 9m, alertname: GrantdMemoryLow}
      - eval_time: 20m
        alertname: GrantdMemoryLow
        exp_alerts:
          - exp_labels: {severity: warning, job: grantd, instance: a1}
            exp_annotations: {summary: "a1 has less than twice its memory reserve available."}
  - name: GrantdResourcesLow
    interval: 1m
    input_series:
      - {series: 'grantd_resources_low{job="grantd",instance="a1"}', values: 0x9 1x20}
    alert_rule_test:
      - {eval_time: 9m, alertname: GrantdResourcesLow}
      - eval_time: 20m
        alertname: GrantdResourcesLow
        exp_alerts:
          - exp_labels: {severity: critical, job: grantd, instance: a1}
            exp_annotations: {summary: "a1 refuses new grants for lack of disk space or memory."}
  - name: GrantdQuotaHigh
    interval: 1m
    input_series:
      - {series: 'grantd_quota_peak_utilization{job="grantd",instance="a1"}', values: 0.5x9 0.9x20}
    alert_rule_test:
      - {eval_time: 9m, alertname: GrantdQuotaHigh}
      - eval_time: 20m
        alertname: GrantdQuotaHigh
        exp_alerts:
          - exp_labels: {severity: warning, job: grantd}
            exp_annotations: {summary: "A subject uses over 80% of its quota; grantd quota list names it."}
  - name: GrantdAuditArchiveIncomplete
    interval: 1m
    input_series:
      - {series: 'grantd_audit_missing_records{job="grantd",instance="a1",cause="fetching"}', values: 500x90}
    alert_rule_test:
      - {eval_time: 50m, alertname: GrantdAuditArchiveIncomplete}
      - eval_time: 70m
        alertname: GrantdAuditArchiveIncomplete
        exp_alerts:
          - exp_labels: {severity: warning, job: grantd, instance: a1}
            exp_annotations: {summary: "a1 still lacks audit records that it must fetch from other voters."}
  - name: GrantdCertificateExpiring
    interval: 1m
    input_series:
      - {series: 'grantd_certificate_expiry_timestamp_seconds{job="grantd",instance="a1",certificate="server"}', values: 2592600x30}
    alert_rule_test:
      - {eval_time: 9m, alertname: GrantdCertificateExpiring}
      - eval_time: 20m
        alertname: GrantdCertificateExpiring
        exp_alerts:
          - exp_labels: {severity: warning, job: grantd, instance: a1, certificate: server}
            exp_annotations: {summary: "The server certificate of a1 expires within 30 days."}
