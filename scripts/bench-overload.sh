#!/usr/bin/env bash
# Offers 0.9 to 5 times a cluster's capacity, at 60 GETs to 8 PUTs, and prints a table for each run.
# docs/bench.md explains its columns.
#
# Usage: scripts/bench-overload.sh BOTTLENECK [FLAGS OF photostore bench]
#
#   cpu    small objects, and a local cluster whose one gateway has one CPU
#   disks  a photo feed, and a local cluster on emulated hard disks, which take 25 GB of memory. See bench-hard-disks.sh
#   link   a photo feed, and a running cluster whose gateway has a slow link. S3_ENDPOINTS, AWS_ACCESS_KEY_ID and
#          AWS_SECRET_ACCESS_KEY select it. A run stores about 150 times the bytes that the link carries in a second
#
# The flags override the script's. Environment, besides that of bench-functions.sh:
#   RUN_COUNT  number of runs (default: 3)
#   FACTORS    multiples of the capacity, comma-separated (default: 0.9,1.2,2.5,5)
set -euo pipefail
bottleneck=${1:?expected a BOTTLENECK; see the header of this script}
shift
source "$(dirname "$0")/bench-functions.sh"
PHOTOS=${PHOTOS:-300}
source "$(dirname "$0")/bench-disk-functions.sh"

measure_overloads() {
  run_generator --overloads "${FACTORS:-0.9,1.2,2.5,5}" --timeout 30s --warmup 2s "$@"
}

measure_feed() {
  measure_overloads --photos "$photo_count" --renditions --sizes "$sizes" --keys library --duration 20s "$@"
}

measure_cpu() {
  prepare_cluster_directory() { :; } # No disks are mounted.
  GATEWAY_CPUS=${server_cpus%%,*} server_cpus=${server_cpus#*,} start_cluster --gateways 1
  measure_overloads --photos 20000 --concurrency 128 --duration 20s "$@"
}

measure_disks() {
  mount_disks
  # With uniform keys, the gateways' small caches serve little more than the probe's thumbnail.
  start_cluster --data-nodes "$disk_count" --node-flag gateway:--cache-size=32MiB
  measure_feed --concurrency 128 --seed 1 "$@" --preload-only
  set_slowdown 1
  measure_feed --concurrency 128 --seed 1 --duration 15s "$@" --skip-preload
  remove_cluster
  # A disk keeps the memory of deleted files.
  unmount_disks
  disks_pids=()
  rm -rf "$disks_directory" "$disks_directory-ready"
}

measure_link() {
  SERVER_PIDS=
  measure_feed --seed 1 "$@" --concurrency 16 --connections 16 --preload-only
  measure_feed --concurrency 48 --seed 1 "$@" --skip-preload
}

trap 'remove_cluster; unmount_disks; rm -rf "$directory"' EXIT
for _ in $(seq "${RUN_COUNT:-3}"); do
  "measure_$bottleneck" "$@"
done
