# For `promtool test rules`.
rule_files: [alerts.yml]
tests:
  - name: a monitor that is cut off is named, and no other
    input_series:
      - {series: 'rankfs_monitor_up{instance="a", monitor="a"}', values: 1x5}
      - {series: 'rankfs_monitor_up{instance="b", monitor="a"}', values: 1x5}
      - {series: 'rankfs_monitor_up{instance="c", monitor="a"}', values: 0x5}
      - {series: 'rankfs_monitor_up{instance="a", monitor="c"}', values: 0x5}
      - {series: 'rankfs_monitor_up{instance="b", monitor="c"}', values: 0x5}
      - {series: 'rankfs_monitor_up{instance="c", monitor="c"}', values: 1x5}
    alert_rule_test:
      - eval_time: 4m
        alertname: RankfsMonitorDown
        exp_alerts:
          - exp_labels: {monitor: c, severity: warning}
            exp_annotations: {summary: Monitor c is down.}
