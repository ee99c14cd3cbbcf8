# Alert rules for Lantern. See docs/monitoring.md.
# Test them with `promtool test rules rules.test.yml`.
#
# A lost scrape ends a series, which would start each `for` again. So every rule takes the last value of a minute.
groups:
  - name: lantern-federation
    rules:
      - alert: LanternShardStopped
        expr: last_over_time(lantern_fed_shard_stopped[1m]) == 1
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "Shard {{ $labels.shard }} makes no pages, so its members get no alerts. Run `lantern fed status`."

      # A shard of two replicas never has a margin, so one must also be missing.
      - alert: LanternMarginLost
        expr: last_over_time(lantern_fed_shard_margin[1m]) == 0 and last_over_time(lantern_fed_shard_missing_replicas[1m]) > 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "Shard {{ $labels.shard }} stops if one more relay fails. Run `lantern fed status`."

      # Whatever else fails the status, such as a dead relay, a full one or a fork.
      - alert: LanternNeedsAttention
        expr: last_over_time(lantern_fed_exit_code[1m]) == 1
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "A relay or a site needs attention. Run `lantern fed status`."

      # The relay warns its own volunteer at 7 days.
      - alert: LanternDiskFilling
        expr: last_over_time(lantern_fed_relay_disk_days[1m]) < 14
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "The disk of relay {{ $labels.relay }} is full in {{ $value }} days. Add space, or set a retention."

      # One that has expired counts as a site that is down.
      - alert: LanternCertificateExpiring
        expr: last_over_time(lantern_fed_site_certificate_expiry_timestamp_seconds[1m]) - time() < 14 * 86400
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "The certificate at {{ $labels.address }} expires within 14 days. Renew it."

      - alert: LanternAppCutOff
        expr: last_over_time(lantern_fed_app_cut_off_shards[1m]) > 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "The app gets no alerts in {{ $value }} of the shards, where browsers reach too few relays."

      - alert: LanternAppSiteDown
        expr: last_over_time(lantern_fed_site_up{site="app"}[1m]) == 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "Nobody can open an invitation's link at {{ $labels.address }}. Run `lantern fed status`."

      - alert: LanternAppCopyStale
        expr: last_over_time(lantern_fed_app_copy_stale[1m]) == 1
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "The app's site leads new members to no relay. Copy the `directories` folder there again."

      - alert: LanternOrganizerSilent
        expr: last_over_time(lantern_fed_organizer_can_send[1m]) == 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "Organizer {{ $labels.organizer }} ({{ $labels.name }}) can send nothing."

      # Without the pass, the monitor learns only how many.
      - alert: LanternOrganizersSilent
        expr: last_over_time(lantern_fed_organizers_unable[1m]) > 0 unless on (job, instance) last_over_time(lantern_fed_organizer_can_send[1m])
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "At least {{ $value }} of the organizers can send nothing. With `status.pass` the monitor names them."

      - alert: LanternMonitorDown
        expr: up{job="lantern-federation"} == 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "Nothing watches the federation, since `lantern fed status --serve` does not answer."

      - alert: LanternMonitorStale
        expr: time() - last_over_time(lantern_fed_survey_timestamp_seconds[1m]) > 180
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The monitor's last survey is old. See its log and its clock."

  - name: lantern-agent
    rules:
      - alert: LanternAgentSilent
        expr: up{job="lantern-agent"} == 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "The agent at {{ $labels.instance }} does not answer."

      - alert: LanternAgentLocked
        expr: last_over_time(lantern_agent_locked[1m]) == 1
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "The agent at {{ $labels.instance }} is locked, and sends nothing until it has its passphrase."

      - alert: LanternAgentUnwell
        expr: last_over_time(lantern_agent_problems[1m]) > 0 and last_over_time(lantern_agent_locked[1m]) == 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "The agent at {{ $labels.instance }} has a problem. Run `lantern org status`."
