# Unit tests for "promtool test rules".
rule_files: [../../../deploy/prometheus/alerts.yml]
tests:
  - name: a healthy cluster raises nothing, also across a change of leader
    interval: 1m
    input_series:
      - {series: 'photostore_raft_is_leader{instance="a"}', values: 1x9 0x20}
      - {series: 'photostore_raft_is_leader{instance="b"}', values: 0x9 1x20}
      - {series: 'photostore_cluster_partitions{copies="1"}', values: 0x30}
      - {series: photostore_cluster_replicas, values: 3x30}
      - {series: 'photostore_gateway_requests_total{status="200"}', values: 0+1000x30}
      - {series: 'photostore_gateway_requests_total{status="503"}', values: 0+5x30}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 10m, exp_samples: []}
      - {expr: ALERTS, eval_time: 30m, exp_samples: []}
  - name: the last copy and server errors fire across a change of leader
    interval: 1m
    input_series:
      - {series: photostore_raft_is_leader, values: 1x10}
      - {series: 'photostore_cluster_partitions{copies="1",instance="a"}', values: 7x3 stale}
      - {series: 'photostore_cluster_partitions{copies="1",instance="b"}', values: _x4 7x6}
      - {series: photostore_cluster_replicas, values: 3x10}
      - {series: 'photostore_gateway_requests_total{status="200"}', values: 0+1000x10}
      - {series: 'photostore_gateway_requests_total{status="503"}', values: 0+50x10}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 7m
        exp_samples:
          - {labels: '{alertname="PhotostorePartitionsOnLastCopy"}', value: 1}
          - {labels: '{alertname="PhotostoreServerErrors"}', value: 1}
  - name: the loss of every metadata node fires although their series are gone
    interval: 1m
    input_series:
      - {series: photostore_raft_is_leader, values: 1x3 stale}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="PhotostoreNoMetadataLeader"}', value: 1}
  - name: an archive that stops after its first report fires 5 minutes later
    interval: 1m
    input_series:
      - {series: photostore_index_last_backup_timestamp_seconds, values: 0 60x20}
      - {series: photostore_index_last_archive_timestamp_seconds, values: 0 60x20}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="PhotostoreArchiveBehind",alertstate="firing"})', eval_time: 5m, exp_samples: []}
      - expr: count(ALERTS{alertname="PhotostoreArchiveBehind",alertstate="firing"})
        eval_time: 7m
        exp_samples: [{labels: '{}', value: 1}]
  - name: single backups are no archive
    interval: 1m
    input_series:
      - {series: photostore_index_last_backup_timestamp_seconds, values: 0+60x40 2400x20}
      - {series: photostore_index_last_archive_timestamp_seconds, values: 0x60}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="PhotostoreArchiveBehind"}', eval_time: 55m, exp_samples: []}
