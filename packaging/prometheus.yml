# Scrapes every machine and node of a joinable fleet. Put in the names of two or three lasting machines, each
# with a `url` of its own: one that is frozen or cut off lists no newcomer. Prometheus merges their lists.
# In a plain fleet, give each target the labels `role`, `machine`, `region` and `cell`.
global:
  scrape_interval: 5s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: duelcast
    honor_labels: true
    http_sd_configs:
      - url: http://fleet.example:6991/targets
        refresh_interval: 5s
