# docs/monitoring.md says what to do about each alert. The rules assume one store per Prometheus.
groups:
  - name: logkv
    rules:
      - alert: LogkvNoActiveSequencer
        expr: absent(logkv_sequencer_active == 1)
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: No sequencer is active, so writes and latest reads fail.

      - alert: LogkvCommitStalled
        expr: logkv_log_upload_age_seconds > 2
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: The oldest uncommitted segment has waited more than 2 s for the bucket.

      - alert: LogkvDataCorrupt
        # The counter appears with its first error, which `increase` alone would miss.
        expr: >-
          increase(logkv_request_errors_total{code="data_corrupt"}[15m]) > 0
          or (logkv_request_errors_total{code="data_corrupt"}
          unless logkv_request_errors_total{code="data_corrupt"} offset 15m)
        labels: { severity: critical }
        annotations:
          summary: A read needed a bucket object that is missing or corrupt.

      - alert: LogkvRequestsFailing
        expr: >-
          sum(rate(logkv_request_errors_total{code=~"unavailable|outcome_unknown"}[2m]))
          > 0.01 * sum(rate(logkv_requests_total[2m]))
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: More than 1% of requests fail with unavailable or outcome_unknown.

      - alert: LogkvTailNearLimit
        # One shard's writes are refused at any ratio, and the tail then stops growing.
        expr: >-
          logkv_tail_limit_ratio > 0.8
          or (logkv_tail_age_seconds > 60
          and on () rate(logkv_request_errors_total{code="throttled"}[2m]) > 0)
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: The unindexed tail is above 80% of its limit, or over a minute old while requests are throttled.

      - alert: LogkvIndexLagging
        expr: logkv_tail_age_seconds > 120 or logkv_shards_without_indexer > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: A shard has no indexer, or a record older than 2 minutes is not indexed.

      - alert: LogkvNoStandbySequencer
        expr: logkv_sequencer_standbys == 0 and logkv_sequencer_active == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: No standby is connected, so a sequencer failure would be an outage.

      - alert: LogkvFrequentHandoffs
        expr: max(logkv_sequencer_epoch) - max(logkv_sequencer_epoch offset 15m > 0) > 4
        labels: { severity: warning }
        annotations:
          summary: The sequencer changed more than 4 times in 15 minutes.

      - alert: LogkvProcessDown
        expr: up{job="logkv"} == 0 or logkv_node_sequencer_connected == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The process is unreachable, or has no connection to the sequencer.

      - alert: LogkvNodeOverloaded
        expr: avg_over_time(logkv_node_overloaded[5m]) > 0.5
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The node is overloaded and throttles its heaviest tenants.

      - alert: LogkvSlowRequests
        expr: >-
          histogram_quantile(0.99, sum by (le, operation)
          (rate(logkv_request_duration_seconds_bucket{operation="write"}[5m]))) > 1
          or histogram_quantile(0.99, sum by (le, operation)
          (rate(logkv_request_duration_seconds_bucket{operation="get"}[5m]))) > 0.05
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: The p99 is above 1 s for writes or 50 ms for gets.

      - alert: LogkvBucketFailing
        expr: >-
          sum(rate(logkv_bucket_failures_total[5m]))
          > 0.05 * sum(rate(logkv_bucket_requests_total[5m]))
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: More than 5% of bucket requests fail or are throttled.

      - alert: LogkvCertificateExpiring
        expr: logkv_tls_certificate_expiry_timestamp_seconds - time() < 7 * 86400
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The TLS certificate that the process uses, or its authority, expires within 7 days.

      - alert: LogkvShardsCold
        expr: logkv_shards_without_warm_replica > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: A shard has no warm replica, so its reads wait for the bucket or fail.

      - alert: LogkvUnderReplicated
        expr: logkv_problems{kind="under_replicated"} > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: A shard lacks a warm replica, so stopping another node may fail its reads.

      - alert: LogkvCopyLagging
        # A follower that has exited exports nothing.
        expr: >-
          logkv_copy_lag_seconds > 20
          or (max(last_over_time(logkv_copy_lag_seconds[1d])) unless max(logkv_copy_lag_seconds))
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: The continuous copy is over 20 s behind, or its follower has stopped.

      - alert: LogkvCopyIndexLagging
        expr: logkv_copy_index_lag_seconds > 300
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: The copy's index is over 5 minutes behind its log, so a promotion would be slow.

      - alert: LogkvProblem
        expr: logkv_problems{kind!="under_replicated"} > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "A problem of the kind {{ $labels.kind }} persists. `logkv status` has the cause."
