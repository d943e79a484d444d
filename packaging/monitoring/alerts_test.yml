# Run with `promtool test rules`. The cluster is healthy for 30 minutes; then everything fails.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - series: up{job="walwitness",instance="h"}
        values: 1x29 0x30
      - series: walwitness_controller_leader{instance="c"}
        values: 1x60 0x10
      - series: walwitness_controller_unreachable_hosts{instance="c"}
        values: 0x29 1x30
      - series: walwitness_controller_stream_term{instance="c",stream="s",cause="create"}
        values: 1x54 stale
      - series: walwitness_controller_stream_term{instance="c",stream="s",cause="primary_failed"}
        values: _x55 2x15
      - series: walwitness_controller_stream_override_timestamp_seconds{instance="c",stream="s"}
        values: 0x29 1800x70
      - series: walwitness_controller_stream_witnesses{instance="c",stream="s"}
        values: 2x29 1x30
      - series: walwitness_controller_stream_configured_witnesses{instance="c",stream="s"}
        values: 2x60
      - series: walwitness_stream_auto_failover{instance="h",stream="s"}
        values: 1x29 0x30
      - series: walwitness_replica_connected{instance="h",stream="s",replica="paused"}
        values: 1x60
      - series: walwitness_replica_promotable{instance="h",stream="s",replica="paused"}
        values: 1x29 0x30
      - series: walwitness_stream_primary_connected{instance="h",stream="s"}
        values: 1x29 0x30
      - series: walwitness_stream_protected{instance="h",stream="s"}
        values: 1x29 0x30
      - series: walwitness_stream_protected{instance="stale",stream="s"}
        values: 0x60
      - series: walwitness_stream_primary_stalled{instance="h",stream="s"}
        values: 0x29 1x30
      - series: walwitness_stream_throttled{instance="h",stream="s"}
        values: 0x29 1x30
      - series: walwitness_stream_orphaned_bytes{instance="h",stream="s"}
        values: 0x29 100x30
      - series: walwitness_stream_archive_problem{instance="h",stream="s"}
        values: 0x29 1x30
      - series: walwitness_replica_connected{instance="h",stream="s",replica="r"}
        values: 1x29 0x30
      - series: walwitness_replica_lag_bytes{instance="h",stream="s",replica="r"}
        values: 40x29 60x30
      - series: walwitness_replica_falling_behind{instance="h",stream="s",replica="r"}
        values: 0x29 1x30
      - series: walwitness_replica_headroom_bytes{instance="h",stream="s",replica="r"}
        values: 60x29 40x30
      - series: walwitness_replica_state{instance="h",stream="s",replica="r",state="active"}
        values: 1x29 0x30
      - series: walwitness_replica_state{instance="h",stream="s",replica="r",state="broken"}
        values: 0x29 1x30
      - series: walwitness_commit_latency_seconds_bucket{instance="h",le="0.002"}
        values: 0+1000x29 29900+900x30
      - series: walwitness_commit_latency_seconds_bucket{instance="h",le="0.005"}
        values: 0+1000x60
      - series: walwitness_commit_latency_seconds_bucket{instance="h",le="+Inf"}
        values: 0+1000x60
      - series: walwitness_stream_round_trip_seconds{instance="h",stream="s"}
        values: 0.002x29 0.03x30
      - series: walwitness_host_live_bytes{instance="h"}
        values: 60x29 80x30
      - series: walwitness_host_usable_bytes{instance="h"}
        values: 100x60
      - series: walwitness_host_catch_up_starved{instance="h"}
        values: 0x29 1x30
      - series: walwitness_object_store_available{instance="h"}
        values: 1x29 0x30
      - series: walwitness_object_store_requests_total{instance="h",operation="put"}
        values: 0+100x60
      - series: walwitness_object_store_errors_total{instance="h",operation="put",error="timeout"}
        values: 0+8x60
      - series: walwitness_object_store_errors_total{instance="h",operation="put",error="overloaded"}
        values: 0x29 8+8x30
      - series: walwitness_host_missing_bytes{instance="h"}
        values: 20x29 30x30
      - series: walwitness_host_failed_devices{instance="h"}
        values: 0x29 1x30
      - series: walwitness_journal_damaged_ranges_total{instance="h",directory="d"}
        values: 0x29 1x30
      - series: walwitness_journal_recovery_problems{instance="h",directory="d"}
        values: 0x60
      - series: walwitness_controller_stream_failures_total{instance="c",stream="s"}
        values: 0x29 1+1x30
      - series: walwitness_registry_rolled_back{instance="c"}
        values: 0x29 1x30
      - series: walwitness_registry_database_bytes{instance="c"}
        values: 1000000000x29 1100000000x30
      - series: walwitness_registry_full{instance="c"}
        values: 0x29 1x30
      - series: walwitness_certificate_expiry_timestamp_seconds{instance="h"}
        values: 2593800x60
    promql_expr_test:
      - expr: count(ALERTS)
        eval_time: 29m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 60m
        exp_samples:
          - {labels: '{alertname="WalwitnessTargetDown"}', value: 1}
          - {labels: '{alertname="WalwitnessRegistryRolledBack"}', value: 1}
          - {labels: '{alertname="WalwitnessRegistryLarge"}', value: 1}
          - {labels: '{alertname="WalwitnessRegistryFull"}', value: 1}
          - {labels: '{alertname="WalwitnessHostUnreachable"}', value: 1}
          - {labels: '{alertname="WalwitnessStreamsNotServed"}', value: 1}
          - {labels: '{alertname="WalwitnessPrimaryStalled"}', value: 1}
          - {labels: '{alertname="WalwitnessStreamUnprotected"}', value: 1}
          - {labels: '{alertname="WalwitnessWitnessMissing"}', value: 1}
          - {labels: '{alertname="WalwitnessAutoFailoverDisabled"}', value: 1}
          - {labels: '{alertname="WalwitnessStreamThrottled"}', value: 1}
          - {labels: '{alertname="WalwitnessReplicaNotPromotable"}', value: 1}
          - {labels: '{alertname="WalwitnessArchiveIncomplete"}', value: 1}
          - {labels: '{alertname="WalwitnessOverrideUsed"}', value: 1}
          - {labels: '{alertname="WalwitnessOrphanedLog"}', value: 1}
          - {labels: '{alertname="WalwitnessReplicaDisconnected"}', value: 1}
          - {labels: '{alertname="WalwitnessReplicaNearCap"}', value: 1}
          - {labels: '{alertname="WalwitnessReplicaFallingBehind"}', value: 1}
          - {labels: '{alertname="WalwitnessReplicaNotActive"}', value: 1}
          - {labels: '{alertname="WalwitnessCommitLatencyHigh"}', value: 1}
          - {labels: '{alertname="WalwitnessStreamRoundTripHigh"}', value: 1}
          - {labels: '{alertname="WalwitnessHostNearlyFull"}', value: 1}
          - {labels: '{alertname="WalwitnessCatchUpStarved"}', value: 1}
          - {labels: '{alertname="WalwitnessObjectStoreUnavailable"}', value: 1}
          - {labels: '{alertname="WalwitnessObjectStoreErrors"}', value: 1}
          - {labels: '{alertname="WalwitnessFileSystemFull"}', value: 1}
          - {labels: '{alertname="WalwitnessDeviceFailed"}', value: 1}
          - {labels: '{alertname="WalwitnessJournalDamaged"}', value: 1}
          - {labels: '{alertname="WalwitnessFailover"}', value: 1}
          - {labels: '{alertname="WalwitnessReconfigurationFailing"}', value: 1}
          - {labels: '{alertname="WalwitnessCertificateExpiring"}', value: 1}
      - expr: count(ALERTS{alertname=~".*(Stream|Primary|Replica|Archive|Fail(over|ing)).*", stream!="s"})
        eval_time: 60m
        exp_samples: []
      - expr: count(ALERTS{alertname="WalwitnessFailover"})
        eval_time: 69m
        exp_samples: []
      - expr: count(ALERTS{alertname="WalwitnessOverrideUsed"})
        eval_time: 91m
        exp_samples: []
    alert_rule_test:
      - alertname: WalwitnessNoLeader
        eval_time: 65m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: No controller is the leader, so no failure is repaired
