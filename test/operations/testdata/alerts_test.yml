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
  - name: a mass deletion fires, even in a bucket that is gone, but ordinary deletes and a node that catches up do not
    interval: 1m
    input_series:
      - {series: 'photostore_bucket_objects{bucket="gone",kind="current",instance="a"}', values: 105x20 stale}
      - {series: 'photostore_bucket_deletions_total{bucket="gone",cause="removal",instance="a"}', values: 0x20 105x9}
      - {series: 'photostore_bucket_objects{bucket="expired",kind="current",instance="a"}', values: 9000x20 10x9}
      - {series: 'photostore_bucket_deletions_total{bucket="expired",cause="expiry",instance="a"}', values: 0x20 8990x9}
      - {series: 'photostore_bucket_objects{bucket="busy",kind="current",instance="a"}', values: 1000000x30}
      - {series: 'photostore_bucket_deletions_total{bucket="busy",cause="expiry",instance="a"}', values: 0x20 33000x9}
      - {series: 'photostore_bucket_deletions_total{bucket="busy",cause="marker",instance="a"}', values: 0+500x30}
      - {series: 'photostore_bucket_deletions_total{bucket="busy",cause="marker",instance="b"}', values: 0+500x30}
      - {series: 'photostore_bucket_deletions_total{bucket="busy",cause="marker",instance="c"}', values: 0x20 90000x9}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="PhotostoreMassDeletion"}', eval_time: 20m, exp_samples: []}
      - expr: count by (bucket) (ALERTS{alertname="PhotostoreMassDeletion",alertstate="firing"})
        eval_time: 22m
        exp_samples: [{labels: '{bucket="gone"}', value: 1}, {labels: '{bucket="expired"}', value: 1}]
  - name: an unreachable issuer fires, but invalid tokens do not
    interval: 1m
    input_series:
      - {series: 'photostore_s3_errors_total{code="IDPCommunicationError",instance="a"}', values: 0+5x20}
      - {series: 'photostore_s3_errors_total{code="InvalidIdentityToken",instance="b"}', values: 0+5x20}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="PhotostoreIdentityIssuerUnreachable",alertstate="firing"})
        eval_time: 15m
        exp_samples: [{labels: '{instance="a"}', value: 1}]
