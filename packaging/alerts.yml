# Example Prometheus rules. They expect a job named "duelcast" that scrapes every node's admin port, as in prometheus.yml.
groups:
  - name: duelcast
    # A rule with `for` needs two judgements, which are a minute apart by default.
    interval: 5s
    rules:
      - alert: NodeDown
        expr: up{job="duelcast"} == 0
        for: 30s
      - alert: RoleHasNoNode
        expr: >
          count by (region, role) (max_over_time(up{job="duelcast", role=~"edge|mixer|ingest"}[10m]))
          unless count by (region, role) (up{job="duelcast"} == 1)
        for: 15s
        labels: {severity: page}
        annotations: {summary: "The last {{ $labels.role }} node of a region is gone. Run `duelcast status`."}
      - alert: FleetOutOfSight
        expr: absent(up{job="duelcast"} == 1)
        for: 30s
        labels: {severity: page}
        annotations: {summary: "No node answers, or Prometheus finds none, so no other rule can fire."}
      - alert: NodeWaits
        expr: duelcast_ready == 0
        for: 1m
      - alert: CellHasNoLeader
        expr: duelcast_log_leaderless > 0
        for: 5s
        labels: {severity: page}
        annotations: {summary: "Votes or pictures have stopped. Run `duelcast status`."}
      - alert: VoteBarFrozen
        expr: rate(duelcast_stage_stale_cuts_total[1m]) > 0.05 * rate(duelcast_stage_cuts_total[1m])
        for: 30s
        annotations: {summary: "A stage hears nothing from a tally lane. Run `duelcast status`."}
      - alert: FinalLost
        # A new machine's series may begin above 0.
        expr: >
          increase(duelcast_stage_finals_lost_total[1h]) > 0
          or (duelcast_stage_finals_lost_total > 0 unless duelcast_stage_finals_lost_total offset 1h)
        labels: {severity: page}
        annotations: {summary: "A tally cell lost counted votes, so a battle has no result."}
      - alert: DiskFailing
        expr: duelcast_log_disk_failing == 1
        for: 10s
        labels: {severity: page}
      - alert: FleetFileRefused
        expr: duelcast_fleet_file_refused == 1
        for: 1m
      - alert: FleetFilesDiffer
        expr: count(count_values("digest", duelcast_fleet_file_digest)) > 1
        for: 15m
        annotations: {summary: "A machine has missed an edit or an upgrade. `duelcast status` names its nodes."}
      - alert: FleetHasNoWriter
        expr: max(duelcast_fleet_has_writer) == 0
        for: 1m
        annotations: {summary: "Machines cannot join. Bring back the machines of the first stage cell."}
      - alert: CertificateExpiring
        expr: duelcast_certificate_expiring == 1
        annotations: {summary: "Renew it. `duelcast status` names the file and the time."}
      - alert: MixerDeclinesH264
        expr: duelcast_mixer_declines_h264 == 1
        labels: {severity: page}
        annotations: {summary: "A mixer's libraries give other bytes, or its decoders do not run. Stop any upgrade, and read its log."}
      - alert: RunsBroken
        expr: sum(rate(duelcast_runs_broken_total[5m])) * 60 > 0.001 * sum(duelcast_viewers)
      - alert: SegmentsLate
        expr: sum(rate(duelcast_segments_late_total[5m])) > 0.01 * sum(rate(duelcast_segments_sent_total[5m]))
      - alert: SwitchesRefused
        expr: sum(rate(duelcast_switches_total{outcome="refused"}[5m])) > 0.01 * sum(rate(duelcast_switches_total[5m]))
        annotations: {summary: "Add mixers if duelcast_renditions_refused_total grows."}
      - alert: MixersShort
        expr: sum(duelcast_mixer_limited_battles) > 0 or sum(rate(duelcast_renditions_refused_total[5m])) > 0
        for: 5m
        annotations: {summary: "Viewers get smaller pictures than they ask for, or none. Add mixers."}
      - alert: JoinsRefused
        expr: sum(rate(duelcast_joins_total{outcome="refused"}[5m])) > 0.05 * sum(rate(duelcast_joins_total[5m]))
      - alert: MachineShortOfCpu
        expr: max by (machine) (duelcast_cpu_short) == 1
        for: 2m
        annotations: {summary: "{{ $labels.machine }} keeps running short of CPU. Replace it, or add machines if many do."}
      - alert: IngestShort
        expr: rate(duelcast_ingest_frames_left_out_total[1m]) > 0 or duelcast_ingest_senders >= duelcast_ingest_sender_limit
        for: 2m
        annotations: {summary: "An ingest node is full or short of CPU. Add ingest nodes, or give it more cores."}
      - alert: VotesShed
        expr: rate(duelcast_tally_votes_shed_total[1m]) > 0 or rate(duelcast_edge_votes_shed_total[1m]) > 0
        for: 1m
      - alert: LinksLosePackets
        expr: avg_over_time(duelcast_link_loss_share[2m]) > 0.02
        annotations: {summary: "Look at the network of the machine with the highest share, and drain it meanwhile."}
      - alert: LinkBacklog
        expr: duelcast_link_queued_bytes > 32e6
        for: 30s
      - alert: ResultStoreFailing
        expr: increase(duelcast_stage_store_failures_total[10m]) > 0
        annotations: {summary: "A stage node cannot read or write its results. Its log has the cause."}
      - alert: GiftsNotStored
        expr: min_over_time(duelcast_stage_ledgers_wanted[10m]) > 20
        annotations: {summary: "Finals wait for their gifts to be copied from a tally cell or another member."}
      - alert: WebhooksWaiting
        expr: duelcast_stage_webhooks_waiting > 0 and on(instance) rate(duelcast_webhook_posts_total{outcome="failed"}[10m]) > 0
        for: 2m
        labels: {severity: page}
        annotations: {summary: "The platform's webhook does not take finals. They wait, and none is given up."}
