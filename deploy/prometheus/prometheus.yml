# Scrapes every node of a cluster. `photostore discovery` must run on the host of Prometheus.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: photostore
    http_sd_configs:
      - url: http://127.0.0.1:8002/targets
        refresh_interval: 30s
