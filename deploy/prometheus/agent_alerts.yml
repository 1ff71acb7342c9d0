# `grantd doctor --agent ADDRESS` on the machine names the cause. agent_alerts_test.yml has a test of each rule.
groups:
  - name: grantd-agents
    rules:
      - alert: GrantdAgentDown
        expr: >-
          up{job=~"agent-grantd.*"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot be scraped."
      - alert: GrantdAgentNotReady
        expr: >-
          grantd_agent_ready == 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} reaches no replica that can decide checks."
      - alert: GrantdAgentCallsFailing
        expr: >-
          sum by (job, instance) (rate(grantd_errors_total{job=~"agent-grantd.*", reason=~"UNAUTHENTICATED|PERMISSION_DENIED|UNREACHABLE|NO_QUORUM"}[5m])) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Calls through {{ $labels.instance }} fail for lack of a credential, a role or a replica."
      - alert: GrantdAgentScopeNotReady
        expr: >-
          grantd_agent_scope_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} forwards the checks of its scope."
      - alert: GrantdAgentCertificateExpiring
        expr: >-
          grantd_agent_certificate_expiry_timestamp_seconds - time() < 7 * 86400
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 7 days, or is unreadable."
