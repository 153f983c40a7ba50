# For `promtool test rules`. Each case lists all the alerts that fire at that time.
rule_files: [../../packaging/alerts.yml]
evaluation_interval: 30s
tests:
  - name: a fleet that is well, with an old missed tick that follows its robot to another relay
    interval: 30s
    input_series:
      - {series: 'up{job="leash-relays"}', values: 1x60}
      - {series: 'leash_relay_refusals_total{reason="too_old"}', values: 0+5x60}
      - {series: 'leash_relay_events_total{event="plans_sent"}', values: 0+100x60}
      - {series: 'leash_relay_load_ratio', values: 0.5x60}
      - {series: 'leash_robot_missed_ticks{robot="r",instance="a"}', values: 3x49 stale}
      - {series: 'leash_robot_missed_ticks{robot="r",instance="b"}', values: _x50 3x10}
      - {series: 'leash_fleet_robot_log_left_seconds{robot="r"}', values: 500000x60}
      - {series: 'leash_server_serving', values: 1x60}
      - {series: 'leash_gpu_state{state="serving"}', values: 1x60}
      - {series: 'leash_gpu_state{state="hung"}', values: 0x60}
      - {series: 'leash_network_refused_handshakes_total', values: 7x60}
      - {series: 'leash_fleet_verdict{level="short"}', values: 1x60}
      - {series: 'leash_fleet_verdict{level="fault"}', values: 0x60}
      - {series: 'leash_fleet_finding{level="short",cause="pool_short"}', values: 1x60}
      - {series: 'leash_relay_outcomes_total{outcome="planned"}', values: 0+70x60}
      - {series: 'leash_relay_outcomes_total{outcome="late"}', values: 0+30x60}
      - {series: 'leash_relay_outcomes_total{outcome="recalled"}', values: 0+70x60}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 30m, exp_samples: []}

  - name: a gap in old missed ticks is no news, and as many in a new boot are
    interval: 30s
    input_series:
      - {series: 'leash_robot_missed_ticks{robot="gap",boot="1"}', values: 4x59 stale 4x60}
      - {series: 'leash_robot_missed_ticks{robot="new",boot="1"}', values: 4x79 stale}
      - {series: 'leash_robot_missed_ticks{robot="new",boot="2"}', values: _x85 4x30}
    alert_rule_test:
      - alertname: LeashRobotMissedTicks
        eval_time: 45m
        exp_alerts:
          - exp_labels: {severity: critical, robot: new}
            exp_annotations: {summary: The motor loop of new has missed ticks.}

  - name: everything wrong at once
    interval: 30s
    input_series:
      - {series: 'up{job="leash-relays"}', values: 0x60}
      - {series: 'leash_relay_refusals_total{reason="too_old"}', values: 0+50x60}
      - {series: 'leash_relay_events_total{event="plans_sent"}', values: 0+100x60}
      - {series: 'leash_relay_load_ratio', values: 0.95x60}
      - {series: 'leash_robot_missed_ticks{robot="first"}', values: _x55 1x5}
      - {series: 'leash_robot_missed_ticks{robot="again"}', values: 3x54 4x5}
      - {series: 'leash_fleet_robot_log_left_seconds{robot="low"}', values: 100000x60}
      - {series: 'leash_fleet_robot_log_left_seconds{robot="lower"}', values: 3600x60}
      - {series: 'leash_server_serving', values: 0x60}
      - {series: 'leash_gpu_state{state="serving"}', values: 0x60}
      - {series: 'leash_network_refused_handshakes_total', values: 0+1x60}
      - {series: 'leash_fleet_verdict{level="fault"}', values: 1x60}
      - {series: 'leash_fleet_finding{level="fault",cause="stalled"}', values: 1x60}
      - {series: 'leash_fleet_finding{level="warning",cause="relay_down"}', values: 1x60}
      - {series: 'leash_fleet_finding{level="warning",cause="keyrings_differ"}', values: 1x60}
      - {series: 'leash_relay_outcomes_total{outcome="planned"}', values: 0+30x60}
      - {series: 'leash_relay_outcomes_total{outcome="late"}', values: 0+70x60}
      - {series: 'leash_fleet_robot_key_doubled{robot="twin"}', values: 1x60}
    alert_rule_test:
      - alertname: LeashFleetFault
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: critical, level: fault}
            exp_annotations: {summary: "The fleet has a fault: stalled \n"}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="LeashPlansRefused"}', value: 1}
          - {labels: '{alertname="LeashRobotMissedTicks"}', value: 2}
          - {labels: '{alertname="LeashRobotDiskLow"}', value: 2}
          - {labels: '{alertname="LeashRobotDiskNearlyFull"}', value: 1}
          - {labels: '{alertname="LeashNodeDown"}', value: 1}
          - {labels: '{alertname="LeashNoVerdict"}', value: 1}
          - {labels: '{alertname="LeashRelayOverloaded"}', value: 1}
          - {labels: '{alertname="LeashServerNotServing"}', value: 1}
          - {labels: '{alertname="LeashKeysRefused"}', value: 1}
          - {labels: '{alertname="LeashGpuNotServing"}', value: 1}
          - {labels: '{alertname="LeashFleetFault"}', value: 1}
          - {labels: '{alertname="LeashFleetWarning"}', value: 1}
          - {labels: '{alertname="LeashModelCallsWasted"}', value: 1}
          - {labels: '{alertname="LeashRobotKeyDoubled"}', value: 1}
          - {labels: '{alertname="LeashKeyringsDiffer"}', value: 1}

  - name: a warning's alert lasts through brief faults, and a trouble that comes and goes has one
    interval: 30s
    input_series:
      - {series: 'leash_fleet_verdict{level="warning",site="hull"}', values: 1x6 0 1x6 0 1x6 0 1x6}
      - {series: 'leash_fleet_verdict{level="fault",site="hull"}', values: 0x6 1 0x6 1 0x6 1 0x6}
      - series: 'leash_fleet_verdict{level="fault",site="york"}'
        values: 1 0 1 0 1 0 1 0 1 0 1 0 1 0 1 0 1 0 1 0 1 0 1 0 1 0 1 0 1 0 1
      - {series: 'leash_fleet_verdict{level="fault",site="leeds"}', values: 0x22 1 0x6}
      - series: 'leash_fleet_finding{level="warning",cause="servers_unheard",site="hull"}'
        values: 1x30
      - {series: 'leash_fleet_finding{level="fault",cause="stalled",site="york"}', values: 1x30}
    alert_rule_test:
      - alertname: LeashFleetWarning
        eval_time: 13m
        exp_alerts:
          - exp_labels: {severity: warning, site: hull}
            exp_annotations: {summary: "The fleet at hull needs attention: servers_unheard \n"}
          - exp_labels: {severity: warning, site: york}
            exp_annotations: {summary: "The fleet at york needs attention: stalled \n"}

  - name: a fault names only its own site's causes, and a watcher's death is critical
    interval: 30s
    input_series:
      - {series: 'leash_fleet_verdict{level="fault",site="leeds",instance="w"}', values: 1x30}
      - series: 'leash_fleet_finding{level="fault",cause="robots_halted",site="leeds",instance="w"}'
        values: 1x30
      - series: 'leash_fleet_finding{level="fault",cause="stalled",site="york",instance="w"}'
        values: 1x30
      - {series: 'leash_fleet_verdict{level="fault",instance="dead"}', values: 1x5 stale}
      - {series: 'up{instance="dead"}', values: 1x5 0x25}
    alert_rule_test:
      - alertname: LeashFleetFault
        eval_time: 13m
        exp_alerts:
          - exp_labels: {severity: critical, level: fault, site: leeds, instance: w}
            exp_annotations: {summary: "The fleet at leeds has a fault: robots_halted \n"}
      - alertname: LeashNoVerdict
        eval_time: 13m
        exp_alerts:
          - exp_labels: {severity: critical, instance: dead}
            exp_annotations: {summary: "A watcher gives no verdict, so a fault would raise no alert."}
