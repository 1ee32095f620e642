# Scrapes every machine and node of a joinable fleet. Put in a name that leads to its lasting machines.
global:
  scrape_interval: 5s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: duelcast
    honor_labels: true
    http_sd_configs:
      - url: http://fleet.example:6991/targets
        refresh_interval: 5s
