# promtool test rules tests/packaging/alerts.test.yml
rule_files: [../../packaging/alerts.yml]
evaluation_interval: 5s
tests:
  - name: the only ingest machine dies, and leaves the list of targets
    interval: 5s
    input_series:
      - {series: 'up{job="duelcast", role="ingest", instance="i-ingest0"}', values: "1x12 0x1 stale"}
      - {series: 'up{job="duelcast", role="edge", instance="a-edge0"}', values: "1x12 0x1 stale"}
      - {series: 'up{job="duelcast", role="edge", instance="b-edge0"}', values: "1x40"}
    alert_rule_test:
      - {eval_time: 1m, alertname: RoleHasNoNode, exp_alerts: []}
      - eval_time: 90s
        alertname: RoleHasNoNode
        exp_alerts:
          - exp_labels: {role: ingest, severity: page}
            exp_annotations: {summary: "The last ingest node of a region is gone. Run `duelcast status`."}
      - {eval_time: 3m, alertname: FleetOutOfSight, exp_alerts: []}
  - name: no target is found
    alert_rule_test:
      - eval_time: 35s
        alertname: FleetOutOfSight
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "No node answers, or Prometheus finds none, so no other rule can fire."}
