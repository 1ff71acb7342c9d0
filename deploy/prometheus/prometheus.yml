# One cluster is one job. The rules and the dashboard select jobs that start with "grantd".
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml
  - agent_alerts.yml

scrape_configs:
  - job_name: grantd
    scheme: https
    tls_config:
      # grantd certificate issue --subject service:prometheus --output prometheus; it needs no role.
      ca_file: ca.crt
      cert_file: prometheus.crt
      key_file: prometheus.key
      server_name: grantd
    static_configs:
      - targets: ["10.0.1.1:7401", "10.0.1.2:7401", "10.0.2.1:7401", "10.0.2.2:7401", "10.0.3.1:7401", "10.0.3.2:7401"]
  # Agents that run with --metrics-listen. Their rules select jobs that start with "agent-grantd".
  - job_name: agent-grantd
    scrape_interval: 1m
    file_sd_configs:
      - files: [agents.json]
