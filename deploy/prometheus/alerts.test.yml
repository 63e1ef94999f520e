# promtool test rules deploy/prometheus/alerts.test.yml
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - name: A healthy cluster has no alert, also across one handoff
    interval: 1m
    input_series:
      - { series: 'logkv_sequencer_active{instance="a"}', values: 1x20 0x20 }
      - { series: 'logkv_sequencer_active{instance="b"}', values: 0x20 1x20 }
      - { series: 'logkv_sequencer_epoch{instance="a"}', values: 70x20 0x20 }
      - { series: 'logkv_sequencer_epoch{instance="b"}', values: 0x20 71x20 }
      - { series: 'logkv_sequencer_standbys{instance="a"}', values: 1x20 0x20 }
      - { series: 'logkv_sequencer_standbys{instance="b"}', values: 0x20 1x20 }
      - { series: logkv_log_upload_age_seconds, values: 0.2x40 }
      - { series: logkv_tls_certificate_expiry_timestamp_seconds, values: 691200x40 }
      - { series: logkv_tail_limit_ratio, values: 0.3x40 }
      - { series: logkv_tail_age_seconds, values: 10x40 }
      - { series: logkv_copy_lag_seconds, values: 1x40 }
      - { series: logkv_copy_index_lag_seconds, values: 5x40 }
      - { series: 'logkv_problems{kind="layer_deletion"}', values: 0x20 1 0x19 }
      - { series: logkv_requests_total, values: 0+1000x40 }
      - { series: 'logkv_request_errors_total{code="unavailable"}', values: 0x20 500x20 }
      - { series: 'logkv_request_errors_total{code="condition_failed"}', values: 0+500x40 }
      - { series: logkv_bucket_requests_total, values: 0+100x40 }
      - { series: logkv_bucket_failures_total, values: 0+1x40 }
    promql_expr_test:
      - expr: max_over_time(ALERTS{alertstate="firing"}[40m])
        eval_time: 40m
        exp_samples: []

  - name: A follower that has stopped is reported
    interval: 1m
    input_series:
      - { series: logkv_copy_lag_seconds, values: 1x5 stale }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertname="LogkvCopyLagging", alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="LogkvCopyLagging"}', value: 1 }

  - name: The first corrupt object is reported, and the alert then ends
    interval: 1m
    input_series:
      - { series: 'logkv_request_errors_total{code="data_corrupt"}', values: _x5 1x30 }
    promql_expr_test:
      - expr: count(ALERTS{alertname="LogkvDataCorrupt"})
        eval_time: 6m
        exp_samples: [{ labels: "{}", value: 1 }]
      - expr: ALERTS{alertname="LogkvDataCorrupt"}
        eval_time: 30m
        exp_samples: []

  - name: A lagging shard whose writes are throttled is reported below the tail's limit
    interval: 1m
    input_series:
      - { series: 'logkv_tail_limit_ratio{instance="a"}', values: 0.65x30 }
      - { series: 'logkv_tail_age_seconds{instance="a"}', values: 10x10 60+60x19 }
      # A tenant's limit throttles requests before the lag, and none is throttled at its end.
      - series: logkv_request_errors_total{code="throttled",instance="b"}
        values: 0+100x20 2000x10
    promql_expr_test:
      - expr: ALERTS{alertname="LogkvTailNearLimit"}
        eval_time: 10m
        exp_samples: []
      - expr: count(ALERTS{alertname="LogkvTailNearLimit", alertstate="firing"})
        eval_time: 15m
        exp_samples: [{ labels: "{}", value: 1 }]
      - expr: ALERTS{alertname="LogkvTailNearLimit"}
        eval_time: 30m
        exp_samples: []

  - name: Standbys alone are not an active sequencer
    interval: 1m
    input_series:
      - { series: logkv_sequencer_active, values: 0x10 }
      - { series: logkv_sequencer_standbys, values: 0x10 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: [{ labels: '{alertname="LogkvNoActiveSequencer"}', value: 1 }]

  - name: Each other alert fires on its condition
    interval: 1m
    input_series:
      - { series: logkv_sequencer_active, values: 1x20 }
      - { series: logkv_sequencer_standbys, values: 0x20 }
      - { series: logkv_sequencer_epoch, values: 1+1x20 }
      - { series: logkv_log_upload_age_seconds, values: 3x20 }
      - { series: logkv_tls_certificate_expiry_timestamp_seconds, values: 518400x20 }
      - { series: logkv_tail_limit_ratio, values: 0.9x20 }
      - { series: logkv_tail_age_seconds, values: 0+60x20 }
      - { series: logkv_node_sequencer_connected, values: 0x20 }
      - { series: logkv_node_overloaded, values: 1x20 }
      - { series: logkv_copy_lag_seconds, values: 30x20 }
      - { series: logkv_copy_index_lag_seconds, values: 400x20 }
      - { series: logkv_shards_without_warm_replica, values: 1x20 }
      - { series: 'logkv_problems{kind="layer_deletion"}', values: 1x20 }
      - { series: 'logkv_problems{kind="under_replicated"}', values: 1x20 }
      - { series: logkv_requests_total, values: 0+1000x20 }
      - { series: 'logkv_request_errors_total{code="unavailable"}', values: 0+20x20 }
      - { series: logkv_bucket_requests_total, values: 0+100x20 }
      - { series: logkv_bucket_failures_total, values: 0+10x20 }
      - series: logkv_request_duration_seconds_bucket{operation="get",le="0.1"}
        values: 0+90x20
      - series: logkv_request_duration_seconds_bucket{operation="get",le="+Inf"}
        values: 0+100x20
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="LogkvBucketFailing"}', value: 1 }
          - { labels: '{alertname="LogkvCertificateExpiring"}', value: 1 }
          - { labels: '{alertname="LogkvCommitStalled"}', value: 1 }
          - { labels: '{alertname="LogkvCopyIndexLagging"}', value: 1 }
          - { labels: '{alertname="LogkvCopyLagging"}', value: 1 }
          - { labels: '{alertname="LogkvFrequentHandoffs"}', value: 1 }
          - { labels: '{alertname="LogkvIndexLagging"}', value: 1 }
          - { labels: '{alertname="LogkvNoStandbySequencer"}', value: 1 }
          - { labels: '{alertname="LogkvNodeOverloaded"}', value: 1 }
          - { labels: '{alertname="LogkvProblem"}', value: 1 }
          - { labels: '{alertname="LogkvProcessDown"}', value: 1 }
          - { labels: '{alertname="LogkvRequestsFailing"}', value: 1 }
          - { labels: '{alertname="LogkvShardsCold"}', value: 1 }
          - { labels: '{alertname="LogkvSlowRequests"}', value: 1 }
          - { labels: '{alertname="LogkvTailNearLimit"}', value: 1 }
          - { labels: '{alertname="LogkvUnderReplicated"}', value: 1 }
