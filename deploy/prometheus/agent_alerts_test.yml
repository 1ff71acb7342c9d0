# promtool test rules agent_alerts_test.yml
# Each case is healthy for ten minutes, and has its fault afterwards.
rule_files: [agent_alerts.yml]
evaluation_interval: 1m
tests:
  - name: GrantdAgentDown
    interval: 1m
    input_series:
      - {series: 'up{job="agent-grantd",instance="web-1"}', values: 1x9 0x20}
    alert_rule_test:
      - {eval_time: 9m, alertname: GrantdAgentDown}
      - eval_time: 20m
        alertname: GrantdAgentDown
        exp_alerts:
          - exp_labels: {severity: warning, job: agent-grantd, instance: web-1}
            exp_annotations: {summary: "web-1 cannot be scraped."}
  - name: GrantdAgentNotReady
    interval: 1m
    input_series:
      - {series: 'grantd_agent_ready{job="agent-grantd",instance="web-1"}', values: 1x9 0x20}
    alert_rule_test:
      - {eval_time: 9m, alertname: GrantdAgentNotReady}
      - eval_time: 20m
        alertname: GrantdAgentNotReady
        exp_alerts:
          - exp_labels: {severity: critical, job: agent-grantd, instance: web-1}
            exp_annotations: {summary: "web-1 reaches no replica that can decide checks."}
  - name: GrantdAgentCallsFailing
    interval: 1m
    input_series:
      - {series: 'grantd_errors_total{job="agent-grantd",instance="web-1",reason="PERMISSION_DENIED"}', values: 0x9 60+60x20}
      - {series: 'grantd_errors_total{job="agent-grantd",instance="web-1",reason="INVALID_ARGUMENT"}', values: 0+60x30}
    alert_rule_test:
      - {eval_time: 9m, alertname: GrantdAgentCallsFailing}
      - eval_time: 20m
        alertname: GrantdAgentCallsFailing
        exp_alerts:
          - exp_labels: {severity: warning, job: agent-grantd, instance: web-1}
            exp_annotations: {summary: "Calls through web-1 fail for lack of a credential, a role or a replica."}
  - name: GrantdAgentScopeNotReady
    interval: 1m
    input_series:
      - {series: 'grantd_agent_scope_ready{job="agent-grantd",instance="web-1"}', values: 1x9 0x20}
    alert_rule_test:
      - {eval_time: 9m, alertname: GrantdAgentScopeNotReady}
      - eval_time: 20m
        alertname: GrantdAgentScopeNotReady
        exp_alerts:
          - exp_labels: {severity: warning, job: agent-grantd, instance: web-1}
            exp_annotations: {summary: "web-1 forwards the checks of its scope."}
  - name: GrantdAgentCertificateExpiring
    interval: 1m
    input_series:
      - {series: 'grantd_agent_certificate_expiry_timestamp_seconds{job="agent-grantd",instance="web-1"}', values: 605400x30}
    alert_rule_test:
      - {eval_time: 9m, alertname: GrantdAgentCertificateExpiring}
      - eval_time: 20m
        alertname: GrantdAgentCertificateExpiring
        exp_alerts:
          - exp_labels: {severity: warning, job: agent-grantd, instance: web-1}
            exp_annotations: {summary: "The certificate of web-1 expires within 7 days, or is unreadable."}
