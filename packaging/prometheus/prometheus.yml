# A Prometheus that watches a federation and one agent. Keep the jobs that are yours. See docs/monitoring.md.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - rules.yml

alerting:
  alertmanagers:
    - static_configs:
        - targets: ["127.0.0.1:9093"]

# The rules know the jobs by these names.
scrape_configs:
  # lantern fed status --serve 127.0.0.1:9466
  - job_name: lantern-federation
    static_configs:
      - targets: ["127.0.0.1:9466"]
  # lantern org run --admin-listen 127.0.0.1:7412
  - job_name: lantern-agent
    static_configs:
      - targets: ["127.0.0.1:7412"]
