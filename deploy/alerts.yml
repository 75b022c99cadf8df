# Example Prometheus rules, for a scrape job named "grouplog". docs/operations.md says what to do about each.
groups:
  - name: grouplog
    rules:
      - alert: GrouplogNodeDown
        expr: up{job="grouplog"} == 0 or grouplog_ready == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is not serving tablets"}
      - alert: GrouplogNoSpareFailure
        expr: min by (job) (grouplog_spare_failures) < 1
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "One more node failure would stop some shard"}
      - alert: GrouplogShardsWithoutLeader
        expr: min by (job) (grouplog_shards_leaderless) > 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} shards refuse reads and writes"}
      - alert: GrouplogDiskUnconfirmed
        expr: grouplog_disk_unconfirmed > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} waits for peers before it trusts its disk"}
      - alert: GrouplogApplyBacklog
        expr: grouplog_apply_backlog_entries > 1000
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} cannot keep up with writes"}
      - alert: GrouplogRefusingSyncs
        expr: sum by (job) (rate(grouplog_syncs_total{result=~"overloaded|turned_away|unavailable"}[5m])) / sum by (job) (rate(grouplog_syncs_total[5m])) > 0.05
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Over 5% of syncs are told to try again"}
      - alert: GrouplogCertificateExpiring
        expr: grouplog_certificate_expiry_timestamp_seconds - time() < 60 * 86400
        labels: {severity: warning}
        annotations: {summary: "The certificate of {{ $labels.instance }} runs out within 60 days"}
      - alert: GrouplogOperatorCredentialRefused
        expr: increase(grouplog_operator_denied_total[10m]) > 20
        labels: {severity: info}
        annotations: {summary: "Someone is calling operator routes on {{ $labels.instance }} without the credential"}
