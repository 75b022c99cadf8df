# Prometheus rules, for a scrape job named "grouplog". docs/operations.md says what to do about each, and alerts_test.yml tests them.
groups:
  - name: grouplog
    rules:
      # The other critical rules read the nodes' own metrics, and so fall silent with the last node.
      - alert: GrouplogClusterDown
        expr: absent(grouplog_ready{job="grouplog"} == 1)
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "No node is serving tablets"}
      - alert: GrouplogNodeDown
        expr: up{job="grouplog"} == 0 or grouplog_ready == 0 or up{job="grouplog"} unless on (instance) grouplog_ready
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
      - record: job:syncs_refused:ratio_rate5m
        expr: sum by (job) (rate(grouplog_syncs_total{result=~"overloaded|shed|turned_away|unavailable"}[5m])) / sum by (job) (rate(grouplog_syncs_total[5m]))
      - alert: GrouplogRefusingSyncs
        expr: job:syncs_refused:ratio_rate5m > 0.05
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Over 5% of syncs are told to try again"}
      - alert: GrouplogRefusingMostSyncs
        expr: job:syncs_refused:ratio_rate5m > 0.5
        for: 10m
        labels: {severity: critical}
        annotations: {summary: "Over half of all syncs are told to try again"}
      - alert: GrouplogTabletsQueuing
        expr: grouplog_budget_used{budget="waiting_room"} > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has kept tablets in its waiting room for ten minutes"}
      - alert: GrouplogDiskFilling
        expr: >-
          grouplog_disk_free_bytes < grouplog_disk_warning_bytes or
          grouplog_disk_free_bytes < 3 * grouplog_disk_warning_bytes and predict_linear(grouplog_disk_free_bytes[1h], 4 * 3600) < grouplog_disk_reserve_bytes
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The disk of {{ $labels.instance }} is filling"}
      - alert: GrouplogDiskNearlyFull
        expr: grouplog_disk_free_bytes < grouplog_disk_reserve_bytes
        labels: {severity: critical}
        annotations: {summary: "Writes that need {{ $labels.instance }} are refused for want of disk space"}
      - alert: GrouplogIdentityProviderDown
        expr: grouplog_identity_provider_failing == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} cannot get the identity provider's keys"}
      - alert: GrouplogTabletsHeld
        expr: max by (job) (grouplog_tablets_held) == 1
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "Tablets are still held off after a restore"}
      - alert: GrouplogBackupLate
        expr: min by (job) (grouplog_backup_age_seconds and grouplog_backup_period_seconds > 0) > 3 * max by (job) (grouplog_backup_period_seconds)
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "The newest backup is {{ $value | humanizeDuration }} old"}
      - alert: GrouplogBackupPaused
        expr: max by (job) (grouplog_backup_paused) == 1
        for: 15m
        labels: {severity: critical}
        annotations: {summary: "Backups have not been started again after a restore"}
      - alert: GrouplogBackupLacksFiles
        expr: min by (job) (grouplog_backup_files_lacking) > 0
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "The backup lacks {{ $value }} attachments"}
      - alert: GrouplogUpgradeIncomplete
        expr: min by (job) (grouplog_upgraded) == 0
        for: 2h
        labels: {severity: warning}
        annotations: {summary: "Some node is down or runs the earlier release"}
      - alert: GrouplogPublicCertificateExpiring
        expr: grouplog_public_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations: {summary: "The public certificate of {{ $labels.instance }} runs out within 14 days"}
      - alert: GrouplogCertificateExpiring
        expr: grouplog_certificate_expiry_timestamp_seconds - time() < 60 * 86400
        labels: {severity: warning}
        annotations: {summary: "The certificate of {{ $labels.instance }} runs out within 60 days"}
      - alert: GrouplogOperatorCredentialRefused
        expr: increase(grouplog_operator_denied_total[10m]) > 20
        labels: {severity: info}
        annotations: {summary: "Someone is calling operator routes on {{ $labels.instance }} without the credential"}
