# Prometheus alert rules. docs/runbook.md has an entry for each. The scrape job must be named
# "walwitness", and cover every log host and controller of one cluster.
groups:
  - name: walwitness
    rules:
      - alert: WalwitnessTargetDown
        expr: up{job="walwitness"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot be scraped"
      - alert: WalwitnessNoLeader
        expr: absent(walwitness_controller_leader == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No controller is the leader, so no failure is repaired"
      - alert: WalwitnessRegistryRolledBack
        expr: max(walwitness_registry_rolled_back) == 1
        labels: {severity: critical}
        annotations:
          summary: "etcd has lost writes, so no failure is repaired until 'registry recover' has run"
      - alert: WalwitnessRegistryLarge
        expr: max(walwitness_registry_database_bytes) > 2 ^ 30
        labels: {severity: warning}
        annotations:
          summary: "etcd's database exceeds 1 GiB, half of its default quota"
      - alert: WalwitnessRegistryFull
        expr: max(walwitness_registry_full) == 1
        labels: {severity: critical}
        annotations:
          summary: "etcd has reached its quota, so no failure is repaired"
      - alert: WalwitnessHostUnreachable
        expr: >-
          max(walwitness_controller_unreachable_hosts and walwitness_controller_leader == 1) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The leader cannot reach {{ $value }} log hosts"
      - alert: WalwitnessStreamsNotServed
        expr: >-
          group by (stream) (walwitness_controller_stream_term or walwitness_stream_term)
          unless on (stream) walwitness_stream_primary_connected == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Stream {{ $labels.stream }} cannot commit"
      - alert: WalwitnessPrimaryStalled
        expr: max by (stream) (walwitness_stream_primary_stalled) == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The disk of the primary of stream {{ $labels.stream }} is full or hangs"
      - alert: WalwitnessStreamUnprotected
        expr: max by (stream) (walwitness_stream_protected) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Stream {{ $labels.stream }} would not survive the loss of its primary"
      - alert: WalwitnessWitnessMissing
        expr: >-
          max by (stream) (walwitness_controller_stream_witnesses)
          < max by (stream) (walwitness_controller_stream_configured_witnesses)
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Stream {{ $labels.stream }} has fewer log hosts than it should"
      - alert: WalwitnessAutoFailoverDisabled
        expr: max by (stream) (walwitness_stream_auto_failover) == 0
        for: 15m
        labels: {severity: info}
        annotations:
          summary: "No controller promotes a replica of stream {{ $labels.stream }}"
      - alert: WalwitnessStreamThrottled
        expr: max by (stream) (walwitness_stream_throttled) == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Commits of stream {{ $labels.stream }} are slowed or waiting"
      - alert: WalwitnessArchiveIncomplete
        expr: max by (stream) (walwitness_stream_archive_problem) == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The WAL archive of stream {{ $labels.stream }} has a gap, or a promotion would leave one"
      - alert: WalwitnessOverrideUsed
        expr: max by (stream) (walwitness_controller_stream_override_timestamp_seconds > 0) > time() - 3600
        labels: {severity: warning}
        annotations:
          summary: "An operator has overridden a safety check of stream {{ $labels.stream }}; see walwitness history"
      - alert: WalwitnessOrphanedLog
        expr: sum by (stream) (walwitness_stream_orphaned_bytes) > 0
        labels: {severity: warning}
        annotations:
          summary: "A log host keeps log of stream {{ $labels.stream }} that an override dropped"
      - alert: WalwitnessReplicaDisconnected
        expr: max by (stream, replica) (walwitness_replica_connected) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Replica {{ $labels.replica }} is disconnected"
      - alert: WalwitnessReplicaNotPromotable
        expr: >-
          max by (stream, replica) (walwitness_replica_promotable) == 0
          and on (stream, replica) walwitness_replica_connected == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Replica {{ $labels.replica }} is connected, but could not take over"
      - alert: WalwitnessReplicaNearCap
        expr: >-
          max by (stream, replica) (walwitness_replica_lag_bytes
          / (walwitness_replica_lag_bytes + walwitness_replica_headroom_bytes)) > 0.5
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Replica {{ $labels.replica }} has used more than half of its cap"
      - alert: WalwitnessReplicaFallingBehind
        expr: max by (stream, replica) (avg_over_time(walwitness_replica_falling_behind[5m])) > 0.5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Replica {{ $labels.replica }} is connected, but does not gain on its primary"
      - alert: WalwitnessReplicaNotActive
        expr: max by (stream, replica) (walwitness_replica_state{state="active"}) == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Replica {{ $labels.replica }} is broken or still resyncing"
      - alert: WalwitnessCommitLatencyHigh
        expr: histogram_quantile(0.99, rate(walwitness_commit_latency_seconds_bucket[5m])) > 0.002
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The commit p99 on {{ $labels.instance }} exceeds 2 ms"
      - alert: WalwitnessStreamRoundTripHigh
        expr: walwitness_stream_round_trip_seconds > 0.01
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is over 10 ms from the primary of {{ $labels.stream }}"
      - alert: WalwitnessHostNearlyFull
        expr: walwitness_host_live_bytes / walwitness_host_usable_bytes > 0.7
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The journals on {{ $labels.instance }} are more than 70% full"
      - alert: WalwitnessCatchUpStarved
        expr: avg_over_time(walwitness_host_catch_up_starved[2m]) > 0.5
        labels: {severity: warning}
        annotations:
          summary: "Lagging replicas of {{ $labels.instance }} fall further behind, because commits come first"
      - alert: WalwitnessObjectStoreUnavailable
        expr: walwitness_object_store_available == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot use its object store, so backlogs stay on its devices"
      - alert: WalwitnessObjectStoreErrors
        expr: >-
          sum without (error) (rate(walwitness_object_store_errors_total[5m]))
          > rate(walwitness_object_store_requests_total[5m]) / 10
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Over 10% of the {{ $labels.operation }} requests of {{ $labels.instance }} to its object store fail"
      - alert: WalwitnessFileSystemFull
        expr: walwitness_host_missing_bytes > walwitness_host_usable_bytes / 4
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Other files have taken the space of the journals on {{ $labels.instance }}"
      - alert: WalwitnessDeviceFailed
        expr: walwitness_host_failed_devices > 0
        labels: {severity: critical}
        annotations:
          summary: "A device of {{ $labels.instance }} had an I/O error, or its writes hang"
      - alert: WalwitnessJournalDamaged
        expr: walwitness_journal_damaged_ranges_total + walwitness_journal_recovery_problems > 0
        labels: {severity: warning}
        annotations:
          summary: "The journal in {{ $labels.directory }} on {{ $labels.instance }} is damaged"
      - alert: WalwitnessFailover
        expr: >-
          max by (stream, cause) (max_over_time(walwitness_controller_stream_term{
          cause=~"primary_failed|primary_stalled|witness_failed|witness_stale|link_failed"}[10m]))
          > on (stream) group_left min by (stream) (min_over_time(walwitness_controller_stream_term[10m]))
        labels: {severity: info}
        annotations:
          summary: "Stream {{ $labels.stream }} was reconfigured because of {{ $labels.cause }}"
      - alert: WalwitnessReconfigurationFailing
        expr: sum by (stream) (increase(walwitness_controller_stream_failures_total[2m])) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Reconfigurations of stream {{ $labels.stream }} keep failing"
      - alert: WalwitnessCertificateExpiring
        expr: walwitness_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 30 days"
