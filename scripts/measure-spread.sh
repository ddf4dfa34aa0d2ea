#!/usr/bin/env bash
# Uploads to a cluster whose first data nodes are on emulated hard disks and whose others are in TMPDIR. It prints
# the PUT latency, and the spread of the disks' bytes after the uploads and once the cluster is settled.
# It requires what bench-hard-disks.sh does.
#
# Usage: scripts/measure-spread.sh [FLAGS OF photostore bench]
#
# Environment, besides that of bench-functions.sh:
#   DISK_COUNT  data nodes on hard disks (default: 6)
#   DATA_NODES  all data nodes (default: 12)
#   UPLOADS     the uploads end within a second after this count (default: 12000)
#   EVENT       shell commands that run beside the uploads, as in bench-hard-disks.sh
#   AFTERWARDS  shell commands that run after them
set -euo pipefail
source "$(dirname "$0")/bench-functions.sh"
source "$(dirname "$0")/bench-disk-functions.sh"

prepare_cluster_directory() {
  mkdir "$cluster_directory"
  for number in $(seq "$disk_count"); do
    mkdir "$disks_directory/disk-$number/data"
    ln -s "$disks_directory/disk-$number/data" "$cluster_directory/data-$number"
  done
}

count_objects() {
  "$photostore" bucket list --json | jq 'map(.objects) | add // 0'
}

# print_spread LABEL
print_spread() {
  "$photostore" status --json | jq -r --arg name "$1" '
    def round_thousandths: . * 1000 | round / 1000;
    (.data_nodes | map(.bytes) | add) as $bytes | (.data_nodes | map(.target_vnodes) | add) as $vnodes
    | [.data_nodes[] | select(.target_vnodes > 0) | .bytes / $bytes * $vnodes / .target_vnodes] as $ratios
    | "\($name): \($ratios | min | round_thousandths) to \($ratios | max | round_thousandths) times the share; "
      + "\(1000 * .copied_bytes / $bytes | round / 10)% of the bytes were copied"'
}

trap 'stop_jobs; remove_cluster; unmount_disks; rm -rf "$directory"' EXIT
mount_disks
start_cluster --data-nodes "${DATA_NODES:-12}" --gc-grace 10s --node-flag data:--weight=1
set_slowdown 1
eval "${EVENT:-}" >&2 &
job_pids+=($!)
taskset -c "$generator_cpus" "${GENERATOR:-$photostore}" bench --photos 1 --sizes 500KB --mix put --concurrency 64 \
  --warmup 0s --duration 1h --json "$@" >"$directory/report.json" 2>"$directory/log" &
generator_pid=$!
job_pids+=("$generator_pid")
while [ "$(count_objects)" -lt "${UPLOADS:-12000}" ]; do
  kill -0 "$generator_pid" || { cat "$directory/log" >&2; exit 1; }
  sleep 0.2
done
kill -TERM "$generator_pid"
wait "$generator_pid" || true
jq -r '.summary | "\(.operations.put.succeeded) uploads at \(.throughput | round)/s, \(.failed) failed, "
  + "p50 \(.operations.put.p50_ms | round) ms, p99 \(.operations.put.p99_ms | round) ms"' "$directory/report.json"
print_spread "after the uploads"
eval "${AFTERWARDS:-}"

SECONDS=0
until "$photostore" status --json |
  jq -e --argjson objects "$(count_objects)" '.settled and (.data_nodes | map(.blobs) | add) == .replicas * $objects' \
    >/dev/null; do
  sleep 0.5
done
print_spread "settled and collected after $SECONDS s"
sleep 10
print_spread "10 s later"
set_slowdown 0
