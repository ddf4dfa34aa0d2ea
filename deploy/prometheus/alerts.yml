# Alert rules for one cluster, whose nodes are all scraped by the job "photostore".
# Only the metadata leader exports photostore_cluster_*. The rules aggregate those series, so that a
# change of leader does not restart an alert's "for" period.
groups:
  - name: photostore-safety
    rules:
      - alert: PhotostoreNoMetadataLeader
        expr: absent(photostore_raft_is_leader == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No metadata node is the leader, so every S3 request is refused.
          remedy: Start a majority of the metadata nodes. If their disks are lost, see docs/recovery.md.
      - alert: PhotostorePartitionsUnreadable
        expr: max(photostore_cluster_partitions{copies="0"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} partitions have no verified live copy."
          remedy: Start the data nodes that "photostore status" names, and keep their disks.
      - alert: PhotostorePartitionsOnLastCopy
        expr: max(photostore_cluster_partitions{copies="1"}) > 0 and max(photostore_cluster_replicas) > 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} partitions have one live copy."
          remedy: Start the data nodes that are down, or retire them to start the repair now.
      - alert: PhotostorePartitionsUnderSpread
        expr: max(photostore_cluster_under_spread_partitions) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} partitions have their copies in too few racks or hosts."
          remedy: Give every rack and host a running data node with free space.
      - alert: PhotostoreStripesUnavailable
        expr: max(photostore_cluster_stripe_groups{state="unreadable"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} stripe groups have too few verified fragments to be decoded."
          remedy: Start the data nodes that "photostore status" names, and keep their disks.
      - alert: PhotostoreStripesAtRisk
        expr: max(photostore_cluster_stripes_at_risk) == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: Some erasure-coded objects would not survive another node failure.
          remedy: Start the data nodes that are down, or replace them.
      - alert: PhotostoreStripesUnderSpread
        expr: max(photostore_cluster_stripe_groups{state="under_spread"}) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} stripe groups have their fragments in too few zones, racks or hosts."
          remedy: Replace the data nodes that have failed or are full.
      - alert: PhotostoreCodingBlocked
        expr: max(photostore_cluster_coding_blocked) == 1
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: Objects in a coded class keep their replicas, or stripes are not rewritten.
          remedy: Run "photostore status", whose line "Erasure coding" names the cause.
      - alert: PhotostoreStripeRewriteOverdue
        expr: max(photostore_cluster_stripe_rewrite_overdue) == 1
        labels: {severity: warning}
        annotations:
          summary: The parity of a stripe has kept a deleted object for over 24 hours.
          remedy: Run "photostore status", which names the cause. See docs/erasure-coding.md.
      - alert: PhotostoreNoWritablePartition
        expr: max(photostore_cluster_writable_partitions) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No partition takes writes.
          remedy: Start the data nodes that are down, or add nodes if the disks are full.
      - alert: PhotostoreBlobLost
        expr: increase(photostore_lost_blobs_total[1h]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} found a blob that no holder has."
          remedy: Run "photostore fsck" to list the objects, and see docs/recovery.md.
      - alert: PhotostoreIndexDiverged
        expr: max(photostore_raft_state_diverged) == 1
        labels: {severity: critical}
        annotations:
          summary: The metadata nodes' copies of the index differ.
          remedy: Run "photostore member verify", and see docs/metadata-group.md.
      - alert: PhotostoreMetadataNodeFenced
        expr: photostore_raft_fenced == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has stopped serving, because its log lacks a committed entry."
          remedy: Start it on its newer disk, or run "photostore restore". See docs/recovery.md.
      - alert: PhotostoreIndexCorrupt
        expr: photostore_raft_state_corrupt == 1
        labels: {severity: critical}
        annotations:
          summary: "The index of {{ $labels.instance }} is corrupt."
          remedy: Start the members that are down, so that it can be replaced, and check its disk.
      - alert: PhotostoreMetadataDiskNearlyFull
        expr: max(photostore_raft_disk_low) == 1
        labels: {severity: critical}
        annotations:
          summary: A metadata disk is nearly full, so new objects are refused.
          remedy: Free or add space on the member that "photostore member list" marks.

      # A metadata node that catches up counts old deletes, and one that restarts misses some, so the median decides.
      - alert: PhotostoreMassDeletion
        expr: |
          quantile by (bucket) (0.5, sum without (cause) (increase(photostore_bucket_deletions_total{cause=~"removal|marker"}[15m]))) >= 100
            > 0.01 * max by (bucket) (max_over_time(photostore_bucket_objects{kind="current"}[15m]))
          or quantile by (bucket) (0.5, increase(photostore_bucket_deletions_total{cause="expiry"}[15m])) >= 100
            > 0.1 * max by (bucket) (max_over_time(photostore_bucket_objects{kind="current"}[15m]))
        labels: {severity: critical}
        annotations:
          summary: "The bucket {{ $labels.bucket }} has lost {{ $value | humanize }} versions to deletes in 15 minutes."
          remedy: Unless that is intended, run "photostore collection off" at once, and follow docs/mistakes.md. The request log names the access key.
  - name: photostore-requests
    rules:
      - alert: PhotostoreServerErrors
        expr: sum(rate(photostore_gateway_requests_total{status=~"5..",status!="501"}[5m])) / sum(rate(photostore_gateway_requests_total[5m])) > 0.01
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the S3 requests fail with a 5xx status other than 501."
          remedy: Run "photostore status". If it shows no problem, the gateways are overloaded, so add some.
      - alert: PhotostoreSlowReads
        expr: histogram_quantile(0.99, sum by (le) (rate(photostore_gateway_request_duration_seconds_bucket{method="GET"}[5m]))) > 0.05
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The p99 of GET is {{ $value | humanizeDuration }}, including the transfer to the client."
          remedy: Compare the gateway, data node and Raft latencies on the dashboard.
      - alert: PhotostoreSlowWrites
        expr: histogram_quantile(0.99, sum by (le) (rate(photostore_gateway_request_duration_seconds_bucket{method="PUT"}[5m]))) > 0.25
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The p99 of PUT is {{ $value | humanizeDuration }}, including the transfer from the client."
          remedy: Compare the gateway, data node and Raft latencies on the dashboard.
      - alert: PhotostoreRequestLogDropsLines
        expr: increase(photostore_gateway_request_log_dropped_lines_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} dropped lines of its request log."
          remedy: Free space for the file of --request-log, or restart whatever reads the gateway's standard output.
      - alert: PhotostoreIdentityIssuerUnreachable
        expr: sum by (instance) (rate(photostore_s3_errors_total{code="IDPCommunicationError"}[5m])) > 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot read the keys of an OpenID Connect issuer, so clients get no new credentials."
          remedy: Check that the gateway's host reaches each issuer of "photostore role list" and trusts its certificate.

      - alert: PhotostoreBucketNearQuota
        expr: max by (bucket, unit) (photostore_bucket_quota_used / photostore_bucket_quota_limit) > 0.9
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The bucket {{ $labels.bucket }} uses {{ $value | humanizePercentage }} of its quota of {{ $labels.unit }}."
          remedy: Remove old versions and unfinished uploads, or raise the limit with "photostore bucket quota".
  - name: photostore-nodes
    rules:
      - alert: PhotostoreNodeDown
        expr: up{job="photostore"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          remedy: Start it again. If its disk is lost, see docs/recovery.md.
      - alert: PhotostoreDiskFailed
        expr: photostore_data_disk_failed == 1
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} has failed. Repair starts by itself."
          remedy: Replace the disk, and start the node on the empty directory.
      - alert: PhotostoreLogNodesDown
        expr: max(photostore_cluster_log_nodes{state="down"}) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} log nodes take no frames, and no other data node has replaced them."
          remedy: Run "photostore status", which names them and the cause.
      - alert: PhotostoreFlashFailed
        expr: avg_over_time(photostore_flash_failed[5m]) > 0.5
        labels: {severity: warning}
        annotations:
          summary: "The flash cache of {{ $labels.instance }} has failed, so all its reads go to the disk."
          remedy: Mount or replace the SSD. photostore status names the error. No data is at risk.
      - alert: PhotostoreUploadLogFailed
        expr: avg_over_time(photostore_upload_log_failed[5m]) > 0.5
        labels: {severity: warning}
        annotations:
          summary: "The upload log of {{ $labels.instance }} has failed, so its uploads wait for the disk."
          remedy: Free or replace the SSD, and restart the node. photostore status names the error.
      - alert: PhotostoreRepeatedCorruption
        expr: increase(photostore_data_corruptions_total[1d]) > 10
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} found {{ $value | humanize }} corrupt blobs in a day."
          remedy: Run "photostore node retire NAME --wait", and replace the disk.
      - alert: PhotostoreLowCapacity
        expr: max(photostore_cluster_usable_free_bytes) / max(photostore_cluster_usable_bytes) < 0.15
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the usable space is free."
          remedy: Add data nodes. A repair needs room for the data of the largest host.
      - alert: PhotostoreDataNodesImpaired
        expr: max by (state) (photostore_cluster_data_nodes{state=~"slow|full|dead"}) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} data nodes are {{ $labels.state }}."
          remedy: Run "photostore status", which names them and the next command.
      - alert: PhotostoreBackfillStalled
        expr: max(photostore_cluster_stalled_data_nodes) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The repair or rebalance of {{ $value }} data nodes makes no progress."
          remedy: Run "photostore status", which names them and the cause.
      - alert: PhotostoreCollectionOff
        expr: max(photostore_cluster_collection_enabled) == 0
        for: 1d
        labels: {severity: warning}
        annotations:
          summary: Garbage collection has been off for a day, so no space is reclaimed.
          remedy: After "restore --accept-loss", run "photostore finish-restore". Otherwise run "photostore collection on".
      - alert: PhotostoreNotRecoverable
        expr: max(photostore_index_recoverable) == 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: The data nodes cannot restore the index if the metadata disks are lost.
          remedy: Run "photostore status", and read the leader's log. After an upgrade, the first checkpoint of a large index takes hours.
      - alert: PhotostoreBackupTooOld
        expr: time() - max(photostore_index_last_backup_timestamp_seconds > 0) > 12 * 3600
        for: 2h
        labels: {severity: warning}
        annotations:
          summary: The index has no backup from the last 14 hours.
          remedy: Enable photostore-backup.service, or read "journalctl -u photostore-backup". See docs/recovery.md.
      # It ends after 14 hours, so that an archive can be given up. PhotostoreBackupTooOld then applies.
      - alert: PhotostoreArchiveBehind
        expr: time() - max(photostore_index_last_archive_timestamp_seconds > 0) > 180 < 14 * 3600
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The continuous backup of the index is more than 5 minutes behind.
          remedy: Read "journalctl -u photostore-backup". See docs/recovery.md.
      - alert: PhotostoreInventoryOverdue
        expr: min(photostore_inventory_delay_seconds) > 24 * 3600
        labels: {severity: warning}
        annotations:
          summary: "The report of a bucket inventory is {{ $value | humanizeDuration }} late."
          remedy: Run "photostore inventory list". Enable photostore-inventory.timer, or read "journalctl -u photostore-inventory".
      - alert: PhotostoreMirrorBehind
        expr: min(photostore_mirror_lag_seconds > 0) > 60
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A mirror is {{ $value | humanizeDuration }} behind, or down."
          remedy: Run "photostore status", which names the mirror and its last error. See docs/mirror.md.
      - alert: PhotostoreMirrorIncomplete
        expr: max(photostore_mirror_failed_changes + photostore_mirror_held_changes) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A mirror cannot send {{ $value }} changes, or holds them back for an operator."
          remedy: Run "photostore status", which names the cause and the next command. See docs/mirror.md.
      - alert: PhotostoreEventsBehind
        expr: max by (destination) (photostore_event_lag_seconds) > 60
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The event destination {{ $labels.destination }} is {{ $value | humanizeDuration }} behind."
          remedy: Run "photostore notify list", which shows its backlog and its last error. See docs/events.md.
      - alert: PhotostoreEventsLost
        expr: max by (destination) (photostore_event_loss) > 0
        labels: {severity: critical}
        annotations:
          summary: "The event destination {{ $labels.destination }} has lost events."
          remedy: Run "photostore status", which names the period and the next command. See docs/events.md.
      - alert: PhotostoreCopyRewriteOverdue
        expr: max(photostore_index_stale_label_age_seconds) > 4 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The blobs of a moved object have held its former key for {{ $value | humanizeDuration }}."
          remedy: Run "photostore status", which names the cause. See docs/deletes.md.
      - alert: PhotostoreFrequentElections
        expr: max(increase(photostore_raft_leader_changes_total[30m])) > 10
        labels: {severity: warning}
        annotations:
          summary: The metadata group held over 10 elections in 30 minutes.
          remedy: Check the metadata hosts' disks, CPU and network.
      - alert: PhotostoreSlowMetadataDisk
        expr: histogram_quantile(0.99, rate(photostore_raft_append_seconds_bucket[5m])) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 of a Raft log write on {{ $labels.instance }} is {{ $value | humanizeDuration }}."
          remedy: Move the node to an SSD that nothing else uses.
      - alert: PhotostoreLearnerNotPromoted
        expr: max(photostore_raft_learners) > 0
        for: 2h
        labels: {severity: warning}
        annotations:
          summary: A metadata node has been catching up for two hours, and does not vote.
          remedy: Run "photostore member list", and check the learner's log and free space.
