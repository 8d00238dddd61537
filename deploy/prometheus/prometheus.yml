# An example. List every monitor's machine, at the port of `web` in rankfs.toml.
global:
  scrape_interval: 10s
  evaluation_interval: 10s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: rankfs
    static_configs:
      - targets: ["10.0.0.1:7080", "10.0.0.2:7080", "10.0.0.3:7080"]
