# Run with `promtool test rules deploy/postgres-alerts_test.yml`. Each case lists every alert that fires.
rule_files: [postgres-alerts.yml]
tests:
  - name: one connector works, and the other stands by with the figures of its last term
    interval: 1m
    input_series:
      - {series: 'grouplog_postgres_active{job="grouplog-postgres", instance="a"}', values: '1x30'}
      - {series: 'grouplog_postgres_lag_seconds{job="grouplog-postgres", instance="a"}', values: '1x30'}
      - {series: 'grouplog_postgres_active{job="grouplog-postgres", instance="b"}', values: '0x30'}
      - {series: 'grouplog_postgres_lag_seconds{job="grouplog-postgres", instance="b"}', values: '100+60x30'}
      - {series: 'grouplog_postgres_bad_rows{job="grouplog-postgres", instance="b"}', values: '1x30'}
      - {series: 'grouplog_postgres_request_wait_seconds{job="grouplog-postgres", instance="a"}', values: '0x17 90 0x12'}
      - {series: 'grouplog_postgres_request_wait_seconds{job="grouplog-postgres", instance="b"}', values: '100+60x30'}
      - {series: 'grouplog_postgres_blocked{job="grouplog-postgres", instance="b"}', values: '1x30'}
      - {series: 'grouplog_postgres_requests_total{job="grouplog-postgres", instance="a", verdict="applied"}', values: '0+100x30'}
      - {series: 'grouplog_postgres_requests_total{job="grouplog-postgres", instance="a", verdict="refused"}', values: '0+5x30'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: []
  - name: rows are published at once, while requests queue for a slow function
    interval: 1m
    input_series:
      - {series: 'grouplog_postgres_active{job="grouplog-postgres", instance="a"}', values: '1x30'}
      - {series: 'grouplog_postgres_lag_seconds{job="grouplog-postgres", instance="a"}', values: '0x30'}
      - {series: 'grouplog_postgres_blocked{job="grouplog-postgres", instance="a"}', values: '0x30'}
      - {series: 'grouplog_postgres_request_wait_seconds{job="grouplog-postgres", instance="a"}', values: '90x30'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="GrouplogPostgresRequestWaits"}', value: 1}
  - name: none can work
    interval: 1m
    input_series:
      - {series: 'grouplog_postgres_active{job="grouplog-postgres", instance="a"}', values: '0x30'}
      - {series: 'grouplog_postgres_failures_total{job="grouplog-postgres", instance="a"}', values: '0+30x30'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="GrouplogPostgresNotPublishing"}', value: 1}
          - {labels: '{alertname="GrouplogPostgresRestarting"}', value: 1}
  - name: the one that works is in trouble
    interval: 1m
    input_series:
      - {series: 'grouplog_postgres_active{job="grouplog-postgres", instance="a"}', values: '1x30'}
      - {series: 'grouplog_postgres_lag_seconds{job="grouplog-postgres", instance="a"}', values: '0+60x30'}
      - {series: 'grouplog_postgres_bad_rows{job="grouplog-postgres", instance="a"}', values: '2x30'}
      - {series: 'grouplog_postgres_slot_bytes{job="grouplog-postgres", instance="a"}', values: '20000000000x30'}
      - {series: 'grouplog_postgres_request_wait_seconds{job="grouplog-postgres", instance="a"}', values: '0+60x30'}
      - {series: 'grouplog_postgres_blocked{job="grouplog-postgres", instance="a"}', values: '1x30'}
      - {series: 'grouplog_postgres_requests_total{job="grouplog-postgres", instance="a", verdict="applied"}', values: '0+1x30'}
      - {series: 'grouplog_postgres_requests_total{job="grouplog-postgres", instance="a", verdict="refused"}', values: '0+5x30'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="GrouplogPostgresLagging"}', value: 1}
          - {labels: '{alertname="GrouplogPostgresBadRows"}', value: 1}
          - {labels: '{alertname="GrouplogPostgresRequestWaits"}', value: 1}
          - {labels: '{alertname="GrouplogPostgresBlocked"}', value: 1}
          - {labels: '{alertname="GrouplogPostgresRefusesMostRequests"}', value: 1}
          - {labels: '{alertname="GrouplogPostgresSlotHoldsWAL"}', value: 1}
