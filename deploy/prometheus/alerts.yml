# `grantd doctor` names the cause of most alerts, and docs/runbook.md has the procedures.
# alerts_test.yml has a test of each rule.
groups:
  - name: grantd
    rules:
      - alert: GrantdUnavailable
        expr: (sum by (job) (grantd_ready) or 0 * count by (job) (up{job=~"grantd.*"})) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No replica of {{ $labels.job }} can decide checks, or none can be scraped."
      - alert: GrantdNoLeader
        expr: max by (job) (grantd_is_leader) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.job }} has no leader, so writes and revocations fail."
      - alert: GrantdReplicasDiverged
        expr: max by (job) (grantd_outcome_mismatches + grantd_retained_stores) > 0
        labels: {severity: critical}
        annotations:
          summary: "Replicas of {{ $labels.job }} have derived different results from the same log, so an acknowledged write may be lost."
      - alert: GrantdNoFaultTolerance
        # The time needs three witnesses with any number of voters.
        expr: >-
          max by (job) (grantd_tolerated_failures and grantd_ready == 1) == 0
          or count by (job) (max by (job, node) (grantd_node_has_clock_evidence and grantd_node_is_voter == 1) == 1) == 3
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "One more failure of a voter or its clock stops {{ $labels.job }}."
      - alert: GrantdClusterTimeWrong
        expr: max by (job) (abs(grantd_time_floor_seconds - timestamp(grantd_time_floor_seconds)) and grantd_is_leader == 1) > 10
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The time floor of {{ $labels.job }} is more than 10 s from Prometheus's clock."
      - alert: GrantdReplicaDown
        expr: up{job=~"grantd.*"} == 0
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot be scraped."
      - alert: GrantdReplicaNotReady
        expr: max by (job, instance) (grantd_ready) == 0
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses checks."
      - alert: GrantdLeaseLost
        expr: grantd_lease_remaining_seconds == 0 and grantd_ready == 1 and on (job) max by (job) (grantd_lease_remaining_seconds) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has no lease, so each of its checks takes a quorum round."
      - alert: GrantdMembershipReduced
        expr: max by (job) (grantd_membership_reduced and grantd_ready == 1) == 1
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "Two voters of {{ $labels.job }} are standbys, so the loss of another site stops it."
      - alert: GrantdConfirmersMissing
        expr: grantd_confirmers_live < grantd_confirmers_required and on (job, instance) grantd_proof{kind="quorum_round"}
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has too few confirmers, so each of its checks takes a quorum round."
      - alert: GrantdClockUncertain
        expr: grantd_clock_uncertainty_seconds > 0.25
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The decision interval of {{ $labels.instance }} is wider than 250 ms, half of the default limit."
      - alert: GrantdHostClockStopped
        expr: grantd_host_clock_stopped == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The monotonic clock of {{ $labels.instance }} stands still."
      - alert: GrantdApplyLag
        expr: grantd_commit_index - grantd_applied_index > 100
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has more than 100 committed entries to apply."
      - alert: GrantdReleaseLag
        expr: grantd_applied_index - grantd_released_index > 100 and grantd_ready == 1
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has applied more than 100 entries that are not released, so writes wait."
      - alert: GrantdLeaderChanges
        expr: max by (job) (changes(grantd_term[15m])) > 3
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.job }} held more than three elections in 15 minutes."
      - alert: GrantdOverloaded
        expr: rate(grantd_errors_total{reason="OVERLOADED", job!~"agent-grantd.*"}[5m]) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses calls as overloaded."
      - alert: GrantdDiskLow
        expr: grantd_disk_available_bytes / grantd_disk_size_bytes < 0.15
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has less than 15% of its disk available."
      - alert: GrantdMemoryLow
        expr: grantd_memory_available_bytes < 2 * grantd_memory_reserve_bytes
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has less than twice its memory reserve available."
      - alert: GrantdResourcesLow
        expr: max_over_time(grantd_resources_low[2m]) == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses new grants for lack of disk space or memory."
      - alert: GrantdQuotaHigh
        expr: max by (job) (grantd_quota_peak_utilization) > 0.8
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A subject uses over 80% of its quota; grantd quota list names it."
      - alert: GrantdAuditBudgetLow
        expr: grantd_audit_archive_bytes / grantd_audit_archive_budget_bytes > 0.8
          or predict_linear(grantd_audit_archive_bytes[30m], 86400) > grantd_audit_archive_budget_bytes
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The audit archive of {{ $labels.instance }} uses 80% of its disk budget, or will exceed it within a day."
      - alert: GrantdAuditRecordsDropped
        expr: max without (cause) (grantd_audit_missing_records{cause="over_budget"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has dropped audit records before their age to stay within its disk budget."
      - alert: GrantdAuditArchiveFailing
        expr: grantd_audit_archive_failing == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot seal audit records."
      - alert: GrantdAuditArchiveIncomplete
        expr: max without (cause) (grantd_audit_missing_records{cause="fetching"}) > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} still lacks audit records that it must fetch from other voters."
      # A file system that hangs causes no error.
      - alert: GrantdLogArchiveFailing
        expr: grantd_log_archive_failing == 1 or (changes(grantd_log_archive_index[5m]) == 0 and changes(grantd_applied_index[5m]) > 0)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot archive the log."
      # The log grows even without writes, so a running copy always advances.
      - alert: GrantdLogNotCopied
        expr: sum by (job) (changes(grantd_log_copied_index[5m])) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "No backup follow copies the log, so a restore would lose the recent writes."
      - alert: GrantdCertificateExpiring
        expr: grantd_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.certificate }} certificate of {{ $labels.instance }} expires within 30 days."
