# For `promtool test rules`: what must page, and what must not.
rule_files: [../../deploy/alerts.yml]
evaluation_interval: 15s
tests:
  - name: an election pages nobody, and a minute without a leader does
    interval: 15s
    input_series:
      - {series: 'tallyfs_coordinator_leader{instance="a"}', values: 1 1 0 0 0 0 0 0 0 0 0 0 0}
      - {series: 'tallyfs_coordinator_leader{instance="b"}', values: 0 0 0 1 1 1 0 0 0 0 0 0 0}
    alert_rule_test:
      - {eval_time: 1m, alertname: TallyfsNoLeader, exp_alerts: []}
      - eval_time: 2m30s
        alertname: TallyfsNoLeader
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "No coordinator leads, so appends and reads have stopped; `tallyfs member list` says what to do"}
  - name: one dead server is no storm of failovers, even when the lead moves, but a steady trickle is
    interval: 1m
    input_series:
      - {series: 'tallyfs_failovers_total{instance="a"}', values: 0x4 300x14 stale}
      - {series: 'tallyfs_failovers_total{instance="b"}', values: _x20 300x29 300+1x60}
    alert_rule_test:
      - {eval_time: 45m, alertname: TallyfsFrequentFailovers, exp_alerts: []}
      - eval_time: 90m
        alertname: TallyfsFrequentFailovers
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: "Leases have kept failing for half an hour"}
  - name: a consumer that retention is about to overtake is named, even when the lead moves
    interval: 1m
    input_series:
      - {series: 'tallyfs_consumer_retention_used_ratio{instance="a",consumer="c",path="/q"}', values: 0.5 0.9 0.9 stale}
      - {series: 'tallyfs_consumer_retention_used_ratio{instance="b",consumer="c",path="/q"}', values: _x3 0.9x9}
    alert_rule_test:
      - {eval_time: 4m, alertname: TallyfsConsumerNearRetention, exp_alerts: []}
      - eval_time: 7m
        alertname: TallyfsConsumerNearRetention
        exp_alerts:
          - exp_labels: {severity: ticket, consumer: c, path: /q}
            exp_annotations: {summary: "Retention is about to drop records of /q that c hasn't had"}
