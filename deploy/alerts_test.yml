# Run with `promtool test rules deploy/alerts_test.yml`. Each case lists every alert that fires.
rule_files: [alerts.yml]
tests:
  - name: a sound cluster
    interval: 1m
    input_series:
      - {series: 'up{job="grouplog", instance="a"}', values: '1x200'}
      - {series: 'grouplog_spare_failures{job="grouplog", instance="a"}', values: '1x200'}
      - {series: 'grouplog_shards_leaderless{job="grouplog", instance="a"}', values: '0x200'}
      - {series: 'grouplog_upgraded{job="grouplog", instance="a"}', values: '1x200'}
      - {series: 'grouplog_tablets_held{job="grouplog", instance="a"}', values: '0x200'}
      - {series: 'grouplog_certificate_expiry_timestamp_seconds{job="grouplog", instance="a"}', values: '9000000x200'}
      - {series: 'grouplog_syncs_total{job="grouplog", instance="a", result="done"}', values: '0+1000x200'}
      - {series: 'grouplog_syncs_total{job="grouplog", instance="a", result="turned_away"}', values: '0+10x200'}
      - {series: 'grouplog_ready{job="grouplog", instance="a"}', values: '1x200'}
      - {series: 'grouplog_disk_free_bytes{job="grouplog", instance="a"}', values: '1000x200'}
      - {series: 'grouplog_disk_warning_bytes{job="grouplog", instance="a"}', values: '100x200'}
      - {series: 'grouplog_disk_reserve_bytes{job="grouplog", instance="a"}', values: '20x200'}
    promql_expr_test:
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 3h
        exp_samples: []
  - name: every node is down
    interval: 1m
    input_series:
      - {series: 'up{job="grouplog", instance="a"}', values: '1 0x10'}
      - {series: 'up{job="grouplog", instance="b"}', values: '1 0x10'}
      - {series: 'grouplog_ready{job="grouplog", instance="a"}', values: '1 stale'}
      - {series: 'grouplog_ready{job="grouplog", instance="b"}', values: '1 stale'}
    promql_expr_test:
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="GrouplogClusterDown", severity="critical"}', value: 1}
          - {labels: '{alertname="GrouplogNodeDown", severity="warning"}', value: 2}
  - name: every node is up, and none is ready
    interval: 1m
    input_series:
      - {series: 'up{job="grouplog", instance="a"}', values: '1x10'}
      - {series: 'grouplog_ready{job="grouplog", instance="a"}', values: '1 0x10'}
    promql_expr_test:
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="GrouplogClusterDown", severity="critical"}', value: 1}
          - {labels: '{alertname="GrouplogNodeDown", severity="warning"}', value: 1}
  - name: one node of three is down
    interval: 1m
    input_series:
      - {series: 'grouplog_ready{job="grouplog", instance="a"}', values: '1x200'}
      - {series: 'up{job="grouplog", instance="b"}', values: '0x10'}
      - {series: 'grouplog_spare_failures{job="grouplog", instance="a"}', values: '0x10'}
    promql_expr_test:
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="GrouplogNodeDown", severity="warning"}', value: 1}
          - {labels: '{alertname="GrouplogNoSpareFailure", severity="critical"}', value: 1}
  - name: nine syncs in ten are shed
    interval: 1m
    input_series:
      - {series: 'grouplog_ready{job="grouplog", instance="a"}', values: '1x200'}
      - {series: 'grouplog_syncs_total{job="grouplog", instance="a", result="done"}', values: '0+100x20'}
      - {series: 'grouplog_syncs_total{job="grouplog", instance="a", result="shed"}', values: '0+900x20'}
    promql_expr_test:
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="GrouplogRefusingSyncs", severity="warning"}', value: 1}
          - {labels: '{alertname="GrouplogRefusingMostSyncs", severity="critical"}', value: 1}
  - name: nine syncs in ten are turned away
    interval: 1m
    input_series:
      - {series: 'grouplog_ready{job="grouplog", instance="a"}', values: '1x200'}
      - {series: 'grouplog_syncs_total{job="grouplog", instance="a", result="done"}', values: '0+100x20'}
      - {series: 'grouplog_syncs_total{job="grouplog", instance="a", result="turned_away"}', values: '0+900x20'}
    promql_expr_test:
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="GrouplogRefusingSyncs", severity="warning"}', value: 1}
          - {labels: '{alertname="GrouplogRefusingMostSyncs", severity="critical"}', value: 1}
  - name: a waiting room does not empty
    interval: 1m
    input_series:
      - {series: 'grouplog_ready{job="grouplog", instance="a"}', values: '1x200'}
      - {series: 'grouplog_budget_used{job="grouplog", instance="a", budget="waiting_room"}', values: '900x20'}
    promql_expr_test:
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="GrouplogTabletsQueuing", severity="warning"}', value: 1}
  - name: a storm of three minutes
    interval: 1m
    input_series:
      - {series: 'grouplog_ready{job="grouplog", instance="a"}', values: '1x200'}
      - {series: 'grouplog_syncs_total{job="grouplog", instance="a", result="done"}', values: '0+100x30'}
      - {series: 'grouplog_syncs_total{job="grouplog", instance="a", result="overloaded"}', values: '0x5 900+900x2 2700x20'}
    promql_expr_test:
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 17m
        exp_samples: []
  - name: a disk will be full within hours
    interval: 1m
    input_series:
      - {series: 'grouplog_ready{job="grouplog", instance="a"}', values: '1x200'}
      - {series: 'grouplog_disk_free_bytes{job="grouplog", instance="a"}', values: '300-2x200'}
      - {series: 'grouplog_disk_warning_bytes{job="grouplog", instance="a"}', values: '100x200'}
      - {series: 'grouplog_disk_reserve_bytes{job="grouplog", instance="a"}', values: '20x200'}
    promql_expr_test:
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples:
          - {labels: '{alertname="GrouplogDiskFilling", severity="warning"}', value: 1}
  - name: a disk is down to its reserve
    interval: 1m
    input_series:
      - {series: 'grouplog_ready{job="grouplog", instance="a"}', values: '1x200'}
      - {series: 'grouplog_disk_free_bytes{job="grouplog", instance="a"}', values: '10x20'}
      - {series: 'grouplog_disk_warning_bytes{job="grouplog", instance="a"}', values: '100x200'}
      - {series: 'grouplog_disk_reserve_bytes{job="grouplog", instance="a"}', values: '20x200'}
    promql_expr_test:
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="GrouplogDiskNearlyFull", severity="critical"}', value: 1}
  - name: replication is in trouble
    interval: 1m
    input_series:
      - {series: 'grouplog_ready{job="grouplog", instance="a"}', values: '1x200'}
      - {series: 'grouplog_shards_leaderless{job="grouplog", instance="a"}', values: '2x10'}
      - {series: 'grouplog_disk_unconfirmed{job="grouplog", instance="a"}', values: '1x10'}
      - {series: 'grouplog_apply_backlog_entries{job="grouplog", instance="a"}', values: '5000x10'}
    promql_expr_test:
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="GrouplogShardsWithoutLeader", severity="critical"}', value: 1}
          - {labels: '{alertname="GrouplogDiskUnconfirmed", severity="warning"}', value: 1}
          - {labels: '{alertname="GrouplogApplyBacklog", severity="warning"}', value: 1}
  - name: work was left unfinished
    interval: 1m
    input_series:
      - {series: 'grouplog_ready{job="grouplog", instance="a"}', values: '1x200'}
      - {series: 'grouplog_tablets_held{job="grouplog", instance="a"}', values: '1x200'}
      - {series: 'grouplog_upgraded{job="grouplog", instance="a"}', values: '0x200'}
    promql_expr_test:
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 3h
        exp_samples:
          - {labels: '{alertname="GrouplogTabletsHeld", severity="warning"}', value: 1}
          - {labels: '{alertname="GrouplogUpgradeIncomplete", severity="warning"}', value: 1}
  - name: credentials need attention
    interval: 1m
    input_series:
      - {series: 'grouplog_ready{job="grouplog", instance="a"}', values: '1x200'}
      - {series: 'grouplog_identity_provider_failing{job="grouplog", instance="a"}', values: '1x10'}
      - {series: 'grouplog_certificate_expiry_timestamp_seconds{job="grouplog", instance="a"}', values: '86400x10'}
      - {series: 'grouplog_public_certificate_expiry_timestamp_seconds{job="grouplog", instance="a"}', values: '86400x10'}
      - {series: 'grouplog_operator_denied_total{job="grouplog", instance="a"}', values: '0+10x10'}
    promql_expr_test:
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="GrouplogIdentityProviderDown", severity="warning"}', value: 1}
          - {labels: '{alertname="GrouplogCertificateExpiring", severity="warning"}', value: 1}
          - {labels: '{alertname="GrouplogPublicCertificateExpiring", severity="warning"}', value: 1}
          - {labels: '{alertname="GrouplogOperatorCredentialRefused", severity="info"}', value: 1}
  - name: backups fall behind
    interval: 1m
    input_series:
      - {series: 'grouplog_ready{job="grouplog", instance="a"}', values: '1x200'}
      - {series: 'grouplog_backup_period_seconds{job="grouplog", instance="a"}', values: '60x200'}
      - {series: 'grouplog_backup_age_seconds{job="grouplog", instance="a"}', values: '70x10 70+60x100'}
      - {series: 'grouplog_backup_age_seconds{job="grouplog", instance="cut off"}', values: '0+60x200'}
      - {series: 'grouplog_backup_files_lacking{job="grouplog", instance="a"}', values: '2x200'}
      - {series: 'grouplog_backup_paused{job="restored", instance="b"}', values: '1x200'}
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 10m
        exp_samples: []
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples:
          - {labels: '{alertname="GrouplogBackupLate", severity="critical"}', value: 1}
          - {labels: '{alertname="GrouplogBackupPaused", severity="critical"}', value: 1}
          - {labels: '{alertname="GrouplogBackupLacksFiles", severity="warning"}', value: 1}
  - name: a node waits with an empty disk, and has no metrics of its own yet
    interval: 1m
    input_series:
      - {series: 'up{job="grouplog", instance="a"}', values: '1x10'}
      - {series: 'grouplog_ready{job="grouplog", instance="a"}', values: '1x10'}
      - {series: 'up{job="grouplog", instance="waiting"}', values: '1x10'}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="GrouplogNodeDown", instance="waiting"}', value: 1}
  - name: backups are late, and a node that has not read the settings reports zeros
    interval: 1m
    input_series:
      - {series: 'grouplog_ready{job="grouplog", instance="a"}', values: '1x10'}
      - {series: 'grouplog_backup_period_seconds{job="grouplog", instance="a"}', values: '60x10'}
      - {series: 'grouplog_backup_age_seconds{job="grouplog", instance="a"}', values: '600+60x10'}
      - {series: 'grouplog_backup_period_seconds{job="grouplog", instance="restarted"}', values: '0x10'}
      - {series: 'grouplog_backup_age_seconds{job="grouplog", instance="restarted"}', values: '0x10'}
    promql_expr_test:
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="GrouplogBackupLate", severity="critical"}', value: 1}
