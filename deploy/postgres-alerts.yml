# Prometheus rules, for a scrape job named "grouplog-postgres" with one database's connectors. postgres-alerts_test.yml tests them.
groups:
  - name: grouplog-postgres
    rules:
      - alert: GrouplogPostgresNotPublishing
        expr: absent(grouplog_postgres_active{job="grouplog-postgres"} == 1)
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "No connector is publishing, and PostgreSQL keeps WAL meanwhile. Their logs say why"}
      - alert: GrouplogPostgresLagging
        expr: grouplog_postgres_lag_seconds > 60 and grouplog_postgres_active == 1
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "Tablets are {{ $value | humanizeDuration }} behind PostgreSQL. Is the cluster well, or has a very large transaction committed?"}
      - alert: GrouplogPostgresRestarting
        expr: increase(grouplog_postgres_failures_total[10m]) > 10
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} keeps starting again. Its log says why"}
      - alert: GrouplogPostgresBadRows
        expr: grouplog_postgres_bad_rows > 0 and grouplog_postgres_active == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} rows cannot be published. The table grouplog.bad_row lists them"}
      - alert: GrouplogPostgresRequestWaits
        expr: grouplog_postgres_request_wait_seconds > 60 and grouplog_postgres_active == 1
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "A tablet's request has had no answer for {{ $value | humanizeDuration }}. If grouplog status gives no cause, requests come faster than the function applies them"}
      - alert: GrouplogPostgresBlocked
        expr: grouplog_postgres_blocked > 0 and grouplog_postgres_active == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Requests or a type cannot go on, as after a migration. grouplog status says why"}
      - alert: GrouplogPostgresRefusesMostRequests
        expr: |
          sum(increase(grouplog_postgres_requests_total{verdict="refused"}[10m])) > 20
          > sum(increase(grouplog_postgres_requests_total{verdict="applied"}[10m]))
        labels: {severity: warning}
        annotations: {summary: "PostgreSQL has refused most of the last ten minutes' requests. The table grouplog.request says why"}
      - alert: GrouplogPostgresSlotHoldsWAL
        expr: grouplog_postgres_slot_bytes > 10 * 2^30 and grouplog_postgres_active == 1
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "The slot holds {{ $value | humanize1024 }}B of WAL. Look for a transaction that has long been open"}
