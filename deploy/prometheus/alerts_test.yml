# promtool test rules alerts_test.yml
rule_files: [alerts.yml]
tests:
  - name: a failover is no emergency, but a cluster with no leader is
    interval: 1m
    input_series:
      - {series: 'twinstep_node_leader{instance="a"}', values: 1x4 0x20}
      - {series: 'twinstep_node_leader{instance="b"}', values: 0x5 1x4 0x14}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[10m])', eval_time: 10m}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 13m
        exp_samples: [{labels: '{alertname="NoLeader"}', value: 1}]

  - name: an alarm pages for a while, although it stays on record for ever
    interval: 5m
    input_series:
      - {series: twinstep_node_leader, values: 1x700}
      - {series: twinstep_alarms, values: 0x300 1x400}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 24h}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 26h
        exp_samples: [{labels: '{alertname="WrongResultAccepted"}', value: 1}]
      - {expr: ALERTS, eval_time: 50h}

  - name: one party is too few only while there is work
    interval: 1m
    input_series:
      - {series: twinstep_node_leader, values: 1x60}
      - {series: twinstep_parties_online, values: 1x60}
      - {series: twinstep_jobs_left, values: 0x30 9x30}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 29m}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 45m
        exp_samples: [{labels: '{alertname="TooFewParties"}', value: 1}]

  - name: a bucket that is down pages, though the outage moves between nodes
    interval: 1m
    input_series:
      - {series: twinstep_node_leader, values: 1x30}
      - {series: 'twinstep_node_outage{instance="a"}', values: 1 0x8 1x3 0x16}
      - {series: 'twinstep_node_outage{instance="b"}', values: 0x13 1x8 0x7}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[10m])', eval_time: 10m}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 16m
        exp_samples: [{labels: '{alertname="Outage"}', value: 1}]
      - {expr: ALERTS, eval_time: 28m}

  - name: the bucket, the clock, the certificate and the limit of files each have an alert
    interval: 1m
    input_series:
      - {series: twinstep_node_leader, values: 1x60}
      - {series: twinstep_node_bucket_down, values: 0x9 1 0x19 1x30}
      - {series: twinstep_node_time_seconds, values: 0+60x29 1900+60x30}
      - {series: twinstep_node_certificate_end_seconds, values: 2593800x60}
      - {series: 'process_open_fds{job="twinstep"}', values: 10x29 900x30}
      - {series: 'process_max_fds{job="twinstep"}', values: 1024x60}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[29m])', eval_time: 29m}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 45m
        exp_samples:
          - {labels: '{alertname="BucketDown"}', value: 1}
          - {labels: '{alertname="ClockWrong"}', value: 1}
          - {labels: '{alertname="CertificateEnding"}', value: 1}
          - {labels: '{alertname="OutOfDescriptors"}', value: 1}
