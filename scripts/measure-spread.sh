#!/usr/bin/env bash
# Makes the bytes of a local cluster uneven. It prints the PUT latency, what the status says about the drift, and the
# spread of the disks' own bytes once the cluster is settled. It requires what bench-hard-disks.sh does.
#
# Usage: scripts/measure-spread.sh [FLAGS OF photostore bench]
#
# Environment, besides that of bench-functions.sh:
#   CASE        the rest of the name of a measure_* function below (default: mixed_disks)
#   DISK_COUNT  data nodes on emulated hard disks in the cases mixed_disks and new_disk (default: 6)
#   DATA_NODES  all data nodes (default: 12)
#   UPLOADS     the uploads end within a second after this count (default: 12000)
#   AFTERWARDS  shell commands that run after the case, before the cluster has settled
set -euo pipefail
source "$(dirname "$0")/bench-functions.sh"
source "$(dirname "$0")/bench-disk-functions.sh"

bench_flags=("$@")
node_count=${DATA_NODES:-12}
upload_count=${UPLOADS:-12000}
hard_disk_nodes=()
mapfile -t first_rack_nodes < <(seq -f data-%g 1 4 "$node_count")

prepare_cluster_directory() {
  local name number=0
  mkdir "$cluster_directory"
  for name in "${hard_disk_nodes[@]}"; do
    mkdir "$disks_directory/disk-$((++number))/data"
    ln -s "$disks_directory/disk-$number/data" "$cluster_directory/$name"
  done
}

# start_nodes [FLAGS OF photostore dev]
start_nodes() {
  start_cluster --data-nodes "$node_count" --node-flag data:--weight=1 "$@"
}

count_objects() {
  "$photostore" bucket list --json | jq 'map(.objects) | add // 0'
}

# query_status JQ_FILTER [FLAGS OF jq]
query_status() {
  "$photostore" status --json | jq -r "${@:2}" "def round_thousandths: . * 1000 | round / 1000; $1"
}

has_uploaded_percent() {
  [ "$(count_objects)" -ge $((upload_count * $1 / 100)) ]
}

# upload_until COMMAND...
upload_until() {
  taskset -c "$generator_cpus" "${GENERATOR:-$photostore}" bench --photos 1 --sizes 500KB --mix put --concurrency 64 \
    --warmup 0s --duration 1h --json "${bench_flags[@]}" >"$directory/report.json" 2>"$directory/log" &
  job_pids=($!)
  until "$@"; do
    kill -0 "${job_pids[0]}" || { cat "$directory/log" >&2; exit 1; }
    sleep 0.2
  done
  kill -TERM "${job_pids[0]}"
  wait "${job_pids[0]}" || true
  jq -r '.summary | "\(.operations.put.succeeded) uploads at \(.throughput | round)/s, \(.failed) failed, "
    + "p50 \(.operations.put.p50_ms | round) ms, p99 \(.operations.put.p99_ms | round) ms"' "$directory/report.json"
}

# print_spread LABEL
print_spread() {
  query_status '(.data_nodes | map(.bytes) | add) as $bytes | (.data_nodes | map(.target_vnodes) | add) as $vnodes
    | [.data_nodes[] | select(.target_vnodes > 0) | .bytes / $bytes * $vnodes / .target_vnodes] as $ratios
    | "\($name): \($ratios | min | round_thousandths) to \($ratios | max | round_thousandths) times the share; "
      + "\(.copied_bytes) bytes were copied, or \(100 * .copied_bytes / $bytes | round_thousandths)%"' --arg name "$1"
}

# wait_until_settled prints the status whenever the correction or the lowest number of copies changes.
wait_until_settled() {
  SECONDS=0
  until query_status .settled -e >/dev/null; do
    query_status '"status: \(.spread.min_bytes_ratio | round_thousandths) to "
      + "\(.spread.max_bytes_ratio | round_thousandths), correction \(.spread.correction), "
      + "at least \(.partitions.by_copy_count | map(. > 0) | index(true)) copies"'
    sleep 0.5
  done | uniq --skip-fields 4
  print_spread "settled after $SECONDS s"
}

measure_mixed_disks() {
  mapfile -t hard_disk_nodes < <(seq -f data-%g "$disk_count")
  start_nodes
  set_slowdown 1
  upload_until has_uploaded_percent 100
}

# upload_beside_slow_nodes NAME... makes those disks three times slower than a hard disk, for the second half.
upload_beside_slow_nodes() {
  hard_disk_nodes=("$@")
  start_nodes --racks 4
  upload_until has_uploaded_percent 50
  set_slowdown 3
  upload_until has_uploaded_percent 100
  set_slowdown 0
}
measure_slow_node() { upload_beside_slow_nodes data-1; }
measure_slow_rack() { upload_beside_slow_nodes "${first_rack_nodes[@]}"; }

# upload_without_nodes NAME... kills those nodes for the second half.
upload_without_nodes() {
  local name
  start_nodes --racks 4
  upload_until has_uploaded_percent 50
  for name; do
    kill -KILL "$(list_pids name "$name")"
  done
  upload_until has_uploaded_percent 100
  "$photostore" dev start --dir "$cluster_directory" "$@" >/dev/null
}
measure_absent_node() { upload_without_nodes data-1; }
measure_absent_rack() { upload_without_nodes "${first_rack_nodes[@]}"; }

# measure_mass_deletes deletes three quarters of the objects. It requires the AWS CLI.
measure_mass_deletes() {
  local request
  start_nodes --gc-grace 10s
  upload_until has_uploaded_percent 100
  wait_until_settled
  aws s3api list-objects-v2 --bucket photostore-bench |
    jq -c '.Contents | .[:length * 3 / 4 | floor] | range(0; length; 1000) as $first
      | {Quiet: true, Objects: .[$first:$first + 1000] | map({Key})}' |
    while read -r request; do
      aws s3api delete-objects --bucket photostore-bench --delete "$request"
    done
  wait_for_status "(.data_nodes | map(.blobs) | add) == .replicas * $(count_objects)"
}

measure_weights() {
  local number flags=()
  for number in $(seq "$node_count"); do
    flags+=(--node-flag "data-$number:--weight=$((number % 5 + 1))")
  done
  start_nodes "${flags[@]}"
  upload_until has_uploaded_percent 100
}

# measure_growth adds a tenth of the nodes, after an outage has made the partitions unequal.
measure_growth() {
  measure_absent_rack
  wait_until_settled
  "$photostore" dev add --dir "$cluster_directory" --data-nodes $((node_count / 10)) >/dev/null
}

# measure_unequal_racks fills racks of 6, 3, 2 and 1 nodes to 96% of their usable space, which is that of nine disks.
measure_unequal_racks() {
  local rack number=0 flags=()
  for rack in a a a a a a b b b c c d; do
    flags+=(--node-flag "data-$((++number)):--rack=$rack")
  done
  start_nodes --node-flag data:--capacity=1GiB "${flags[@]}"
  preload_objects --sizes 500KB --photos "$(query_status '0.96 * .space.usable_bytes / .replicas / 500e3 | ceil')"
  sleep 2
  query_status '"\(.space.usable_bytes) bytes are usable, of which \(.space.free_bytes) are free; "
    + "\(.partitions.under_spread) partitions lack a rack"'
}

# compare_disks_during COMMAND... compares the work of the last hard disk with the mean of the others.
compare_disks_during() {
  jq -s . "$disks_directory"/control/disk-*/counters >"$directory/first-counters"
  "$@"
  jq -rs --slurpfile first "$directory/first-counters" '[$first[0], .] | transpose as $pairs
    | ["busy_ns", "read_bytes", "written_bytes"] | map(. as $name | $pairs | map(.[1][$name] - .[0][$name])
      | "\($name) \(100 * .[-1] / (.[:-1] | add / length) | round)%")
    | "the new disk against the old ones: " + join(", ")' "$disks_directory"/control/disk-*/counters
}

add_disk_under_load() {
  "$photostore" dev add --dir "$cluster_directory" --data-nodes 1 >/dev/null
  sleep 3
  compare_disks_during wait_for_status .settled
  compare_disks_during sleep 20
}

wait_for_status() {
  until query_status "$1" -e >/dev/null; do sleep 0.5; done
}

# measure_new_disk adds a hard disk during a photo feed in which two thirds of the reads prefer the newest photos.
measure_new_disk() {
  mapfile -t hard_disk_nodes < <(seq -f data-%g $((disk_count + 1)))
  node_count=$disk_count start_nodes --node-flag gateway:--cache-size=0
  EVENT=add_disk_under_load measure_photo_feed --rate 225 --duration 70s "${bench_flags[@]}"
}

trap 'stop_jobs; remove_cluster; unmount_disks; rm -rf "$directory"' EXIT
mount_disks
"measure_${CASE:-mixed_disks}"
print_spread "before the correction"
eval "${AFTERWARDS:-}"
wait_until_settled
sleep 10
print_spread "10 s later"
set_slowdown 0
