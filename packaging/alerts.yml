# Alert rules for Prometheus. Scrape relays, servers and a `leash watch`, under job names that
# begin with "leash".
groups:
  - name: leash-fleet
    rules:
      # The verdict, which only a watcher serves. The cause may change while it lasts.
      - alert: LeashFleetFault
        expr: leash_fleet_verdict{level="fault"} == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: >
            The fleet{{ with $labels.site }} at {{ . }}{{ end }} has a fault:
            {{ range printf "leash_fleet_finding{level='fault',instance=%q,site=%q}"
            $labels.instance $labels.site | query | sortByLabel "cause" }}{{ .Labels.cause }} {{ end }}

      # A warning or worse, whatever the cause, even if it comes and goes.
      - alert: LeashFleetWarning
        expr: >
          sum without (level) (avg_over_time(leash_fleet_verdict{level=~"warning|fault"}[2m])) > 0.2
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: >
            The fleet{{ with $labels.site }} at {{ . }}{{ end }} needs attention:
            {{ range printf "max by (cause) (max_over_time(leash_fleet_finding{level=~'warning|fault',
            instance=%q,site=%q}[2m]))"
            $labels.instance $labels.site | query | sortByLabel "cause" }}{{ .Labels.cause }} {{ end }}

      # The verdict "unknown" has no alert, since a site may switch its robots off at night. If yours
      # never does, alert on leash_fleet_finding{cause="no_robots"} too.

      - alert: LeashNoVerdict
        expr: >
          up == 0 and on (instance) max_over_time(leash_fleet_verdict{level="fault"}[1d])
          or on () absent(leash_fleet_verdict)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: A watcher gives no verdict, so a fault would raise no alert.

      - alert: LeashKeyringsDiffer
        expr: max without (level, cause) (leash_fleet_finding{cause="keyrings_differ"})
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: The relays' keyrings differ, so a revoked key may still work.

      - alert: LeashPlansRefused
        expr: >
          sum by (site) (rate(leash_relay_refusals_total[5m]))
          > 0.2 * sum by (site) (rate(leash_relay_events_total{event="plans_sent"}[5m]))
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Robots refuse over a fifth of their plans. `leash status` shows why.

      - alert: LeashModelCallsWasted
        expr: >
          sum by (site, model_version)
          (rate(leash_relay_outcomes_total{outcome!~"planned|recalled"}[5m]))
          > 0.5 * sum by (site, model_version) (rate(leash_relay_outcomes_total[5m]))
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Over half of the calls to {{ $labels.model_version }} give no plan.

  - name: leash-robots
    rules:
      - alert: LeashRobotKeyDoubled
        expr: max by (site, robot) (max_over_time(leash_fleet_robot_key_doubled[2m]))
        labels: {severity: critical}
        annotations:
          summary: Two running robots use the key of {{ $labels.robot }}.

      # A boot has this series only once it has missed a tick, and takes it from relay to relay.
      # Both sides are ranges, so that a gap in the series is no news.
      - alert: LeashRobotMissedTicks
        expr: >
          max by (site, robot) (
            max by (site, robot, boot) (max_over_time(leash_robot_missed_ticks[15m]))
            unless max by (site, robot, boot) (max_over_time(leash_robot_missed_ticks[15m]))
            <= max by (site, robot, boot) (max_over_time(leash_robot_missed_ticks[1d] offset 15m)))
        labels: {severity: critical}
        annotations:
          summary: The motor loop of {{ $labels.robot }} has missed ticks.

      - alert: LeashRobotDiskLow
        expr: min by (site, robot) (leash_fleet_robot_log_left_seconds) < 48 * 3600
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The log of {{ $labels.robot }} fills its disk within two days.

      - alert: LeashRobotDiskNearlyFull
        expr: min by (site, robot) (leash_fleet_robot_log_left_seconds) < 6 * 3600
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Within six hours {{ $labels.robot }} has a full disk, and then takes no plans.

  - name: leash-nodes
    rules:
      - alert: LeashNodeDown
        expr: up{job=~"leash.*"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer."

      - alert: LeashRelayOverloaded
        expr: leash_relay_load_ratio > 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: >
            {{ $labels.instance }} is near the limit of its core. Add a relay if none is a standby
            or a reserve, and otherwise give it a faster core.

      - alert: LeashServerNotServing
        expr: leash_server_serving == 0 or leash_server_relays == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has no warm model, or hears no relay."

      - alert: LeashGpuNotServing
        expr: leash_gpu_state{state="serving"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The GPU {{ $labels.gpu }} of {{ $labels.instance }} is cold, hung, slow or failing.

      - alert: LeashKeysRefused
        expr: rate(leash_network_refused_handshakes_total[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: A node keeps calling {{ $labels.instance }} with a wrong or revoked key.
