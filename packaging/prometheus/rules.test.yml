# Each series has one sample a minute.
rule_files:
  - rules.yml
evaluation_interval: 1m

tests:
  - name: a shard that stays stopped pages, and a short stop does not
    interval: 1m
    input_series:
      - series: 'lantern_fed_shard_stopped{job="lantern-federation",instance="m",shard="0"}'
        values: "0 1x30"
      - series: 'lantern_fed_shard_stopped{job="lantern-federation",instance="m",shard="1"}'
        values: "0 1 0x30"
    alert_rule_test:
      - { alertname: LanternShardStopped, eval_time: 1m, exp_alerts: [] }
      - alertname: LanternShardStopped
        eval_time: 2m
        exp_alerts:
          - exp_labels: { job: "lantern-federation", instance: "m", shard: "0", severity: "critical" }
            exp_annotations:
              summary: "Shard 0 makes no pages, so its members get no alerts. Run `lantern fed status`."

  - name: a lost margin pages, but not a pair that never had one, a shard with some left, or a stopped one
    interval: 1m
    input_series:
      - series: 'lantern_fed_shard_margin{job="lantern-federation",instance="m",shard="0"}'
        values: "0+0x30"
      - series: 'lantern_fed_shard_missing_replicas{job="lantern-federation",instance="m",shard="0"}'
        values: "1x30"
      - series: 'lantern_fed_shard_margin{job="lantern-federation",instance="m",shard="1"}'
        values: "0+0x30"
      - series: 'lantern_fed_shard_missing_replicas{job="lantern-federation",instance="m",shard="1"}'
        values: "0x30"
      - series: 'lantern_fed_shard_margin{job="lantern-federation",instance="m",shard="2"}'
        values: "1+0x30"
      - series: 'lantern_fed_shard_missing_replicas{job="lantern-federation",instance="m",shard="2"}'
        values: "1x30"
      - series: 'lantern_fed_shard_margin{job="lantern-federation",instance="m",shard="3"}'
        values: "-1+0x30"
      - series: 'lantern_fed_shard_missing_replicas{job="lantern-federation",instance="m",shard="3"}'
        values: "2x30"
    alert_rule_test:
      - { alertname: LanternMarginLost, eval_time: 4m, exp_alerts: [] }
      - alertname: LanternMarginLost
        eval_time: 6m
        exp_alerts:
          - exp_labels: { job: "lantern-federation", instance: "m", shard: "0", severity: "critical" }
            exp_annotations:
              summary: "Shard 0 stops if one more relay fails. Run `lantern fed status`."

  - name: a status that goes on failing
    interval: 1m
    input_series:
      - series: 'lantern_fed_exit_code{job="lantern-federation",instance="m"}'
        values: "0x20 1x30"
    alert_rule_test:
      - { alertname: LanternNeedsAttention, eval_time: 30m, exp_alerts: [] }
      - alertname: LanternNeedsAttention
        eval_time: 40m
        exp_alerts:
          - exp_labels: { job: "lantern-federation", instance: "m", severity: "warning" }
            exp_annotations:
              summary: "A relay or a site needs attention. Run `lantern fed status`."

  - name: a filling disk
    interval: 1m
    input_series:
      - series: 'lantern_fed_relay_disk_days{job="lantern-federation",instance="m",relay="0"}'
        values: "13x30"
      - series: 'lantern_fed_relay_disk_days{job="lantern-federation",instance="m",relay="1"}'
        values: "14x30"
    alert_rule_test:
      - alertname: LanternDiskFilling
        eval_time: 20m
        exp_alerts:
          - exp_labels: { job: "lantern-federation", instance: "m", relay: "0", severity: "warning" }
            exp_annotations:
              summary: "The disk of relay 0 is full in 13 days. Add space, or set a retention."

  - name: a certificate with 14 days and 10 minutes left
    interval: 1m
    input_series:
      - series: 'lantern_fed_site_certificate_expiry_timestamp_seconds{job="lantern-federation",instance="m",site="app",address="https://app.example.org"}'
        values: "1210200x40"
    alert_rule_test:
      - { alertname: LanternCertificateExpiring, eval_time: 20m, exp_alerts: [] }
      - alertname: LanternCertificateExpiring
        eval_time: 30m
        exp_alerts:
          - exp_labels: { job: "lantern-federation", instance: "m", site: "app", address: "https://app.example.org", severity: "warning" }
            exp_annotations:
              summary: "The certificate at https://app.example.org expires within 14 days. Renew it."

  - name: an app that is cut off, in each of three ways
    interval: 1m
    input_series:
      - series: 'lantern_fed_app_cut_off_shards{job="lantern-federation",instance="m"}'
        values: "0x10 2x20"
      - series: 'lantern_fed_app_copy_stale{job="lantern-federation",instance="m"}'
        values: "0x10 1x20"
      - series: 'lantern_fed_site_up{job="lantern-federation",instance="m",site="app",address="https://app.example.org"}'
        values: "1x10 0x20"
      - series: 'lantern_fed_site_up{job="lantern-federation",instance="m",site="relay 0",address="https://relay.example.org"}'
        values: "0x30"
    alert_rule_test:
      - { alertname: LanternAppCutOff, eval_time: 10m, exp_alerts: [] }
      - { alertname: LanternAppCopyStale, eval_time: 10m, exp_alerts: [] }
      - { alertname: LanternAppSiteDown, eval_time: 10m, exp_alerts: [] }
      - alertname: LanternAppCutOff
        eval_time: 20m
        exp_alerts:
          - exp_labels: { job: "lantern-federation", instance: "m", severity: "critical" }
            exp_annotations:
              summary: "The app gets no alerts in 2 of the shards, where browsers reach too few relays."
      - alertname: LanternAppCopyStale
        eval_time: 20m
        exp_alerts:
          - exp_labels: { job: "lantern-federation", instance: "m", severity: "critical" }
            exp_annotations:
              summary: "The app's site leads new members to no relay. Copy the `directories` folder there again."
      - alertname: LanternAppSiteDown
        eval_time: 20m
        exp_alerts:
          - exp_labels: { job: "lantern-federation", instance: "m", site: "app", address: "https://app.example.org", severity: "critical" }
            exp_annotations:
              summary: "Nobody can open an invitation's link at https://app.example.org. Run `lantern fed status`."

  - name: a silent organizer is named once, and her name stays text
    interval: 1m
    input_series:
      - series: 'lantern_fed_organizer_can_send{job="lantern-federation",instance="m",organizer="0",name="Ana {{ 1 }}"}'
        values: "0x30"
      - series: 'lantern_fed_organizer_can_send{job="lantern-federation",instance="m",organizer="1",name="Bo"}'
        values: "1x30"
      - series: 'lantern_fed_organizers_unable{job="lantern-federation",instance="m"}'
        values: "1x30"
    alert_rule_test:
      - alertname: LanternOrganizerSilent
        eval_time: 20m
        exp_alerts:
          - exp_labels: { job: "lantern-federation", instance: "m", organizer: "0", name: "Ana {{ 1 }}", severity: "warning" }
            exp_annotations:
              summary: "Organizer 0 (Ana {{ 1 }}) can send nothing."
      - { alertname: LanternOrganizersSilent, eval_time: 20m, exp_alerts: [] }

  - name: silent organizers are counted without the pass
    interval: 1m
    input_series:
      - series: 'lantern_fed_organizers_unable{job="lantern-federation",instance="m"}'
        values: "3x30"
    alert_rule_test:
      - alertname: LanternOrganizersSilent
        eval_time: 20m
        exp_alerts:
          - exp_labels: { job: "lantern-federation", instance: "m", severity: "warning" }
            exp_annotations:
              summary: "At least 3 of the organizers can send nothing. With `status.pass` the monitor names them."

  - name: a monitor that goes down
    interval: 1m
    input_series:
      - series: 'up{job="lantern-federation",instance="m"}'
        values: "1x10 0x10"
    alert_rule_test:
      - { alertname: LanternMonitorDown, eval_time: 10m, exp_alerts: [] }
      - alertname: LanternMonitorDown
        eval_time: 14m
        exp_alerts:
          - exp_labels: { job: "lantern-federation", instance: "m", severity: "critical" }
            exp_annotations:
              summary: "Nothing watches the federation, since `lantern fed status --serve` does not answer."
      - { alertname: LanternAgentSilent, eval_time: 14m, exp_alerts: [] }

  - name: a monitor that answers but surveys no more
    interval: 1m
    input_series:
      - series: 'lantern_fed_survey_timestamp_seconds{job="lantern-federation",instance="m"}'
        values: "0+60x10 600x10"
    alert_rule_test:
      - { alertname: LanternMonitorStale, eval_time: 13m, exp_alerts: [] }
      - alertname: LanternMonitorStale
        eval_time: 16m
        exp_alerts:
          - exp_labels: { job: "lantern-federation", instance: "m", severity: "critical" }
            exp_annotations:
              summary: "The monitor's last survey is old. See its log and its clock."

  - name: an agent that goes silent
    interval: 1m
    input_series:
      - series: 'up{job="lantern-agent",instance="a"}'
        values: "1x10 0x10"
    alert_rule_test:
      - { alertname: LanternAgentSilent, eval_time: 10m, exp_alerts: [] }
      - alertname: LanternAgentSilent
        eval_time: 14m
        exp_alerts:
          - exp_labels: { job: "lantern-agent", instance: "a", severity: "critical" }
            exp_annotations:
              summary: "The agent at a does not answer."
      - { alertname: LanternMonitorDown, eval_time: 14m, exp_alerts: [] }

  - name: a locked agent pages as that alone, and as unwell if a problem outlasts the lock
    interval: 1m
    input_series:
      - series: 'lantern_agent_locked{job="lantern-agent",instance="a"}'
        values: "1x10 0x20"
      - series: 'lantern_agent_problems{job="lantern-agent",instance="a"}'
        values: "1x20 0x10"
    alert_rule_test:
      - alertname: LanternAgentLocked
        eval_time: 10m
        exp_alerts:
          - exp_labels: { job: "lantern-agent", instance: "a", severity: "critical" }
            exp_annotations:
              summary: "The agent at a is locked, and sends nothing until it has its passphrase."
      - { alertname: LanternAgentUnwell, eval_time: 10m, exp_alerts: [] }
      - { alertname: LanternAgentLocked, eval_time: 20m, exp_alerts: [] }
      - alertname: LanternAgentUnwell
        eval_time: 20m
        exp_alerts:
          - exp_labels: { job: "lantern-agent", instance: "a", severity: "critical" }
            exp_annotations:
              summary: "The agent at a has a problem. Run `lantern org status`."
      - { alertname: LanternAgentUnwell, eval_time: 25m, exp_alerts: [] }

  - name: a locked agent pages although one scrape in four is lost
    interval: 15s
    input_series:
      - series: 'lantern_agent_locked{job="lantern-agent",instance="a"}'
        values: "stale 1 1 1 stale 1 1 1 stale 1 1 1 stale 1 1 1 stale 1 1 1 stale"
    alert_rule_test:
      - alertname: LanternAgentLocked
        eval_time: 5m
        exp_alerts:
          - exp_labels: { job: "lantern-agent", instance: "a", severity: "critical" }
            exp_annotations:
              summary: "The agent at a is locked, and sends nothing until it has its passphrase."
