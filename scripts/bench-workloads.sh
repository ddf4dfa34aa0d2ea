#!/usr/bin/env bash
# Measures the tables of docs/performance.md, and prints one line for each row. Needs jq.
#
# Usage: scripts/bench-workloads.sh GROUP...
#
#   operations  small objects: the highest rate, the 60:8 mix, GET, LIST, PUT, DELETE
#   photos      2 MiB objects: GET hot and uniform, the 60:8 mix, PUT
#   uploads     parts of 8 MiB on 1 and 10 connections, and PUTs of 2 MiB
#   originals   uniform GETs of 2 MiB, then a mix with ranges on sizes up to 40 MiB
#   renditions  the 60:8 mix and its highest rate, on four sizes of each photo from 14 KiB to 2 MiB
#   shapes      newest, viral, ranges, renditions, signed payloads, HTTPS
#   uncached    uniform reads without the gateway's cache, then also without the page cache
#   faults      70% of PEAK_RATE while a data node or the leader is killed, frozen or slowed
#   overload    twice PEAK_RATE
#
# Environment, in addition to that of bench-functions.sh:
#   FLOOD          binary of test/flood, for uploads (default: built from this checkout)
#   PEAK_RATE      highest rate of the main job, for faults and overload
#   DURATION       measured seconds of a closed loop (default: 3)
#   SMALL_COUNT    preloaded small objects (default: 50000)
#   PHOTO_COUNT    preloaded objects of 2 MiB (default: 1000)
#   SMALL_CLIENTS  clients of a closed loop with small objects (default: 512)
#   PHOTO_CLIENTS  clients of a closed loop with large objects or listings (default: 64)
#   EXTERNAL_PIDS  process IDs of a running S3 store, comma-separated. The first five groups then
#                  measure the store at S3_ENDPOINTS instead of a new cluster.
set -euo pipefail
source "$(dirname "$0")/bench-functions.sh"

small_objects=(--seed "$((RANDOM + 1))" --photos "${SMALL_COUNT:-50000}")
large_objects=(--seed "$((RANDOM + 1))" --photos "${PHOTO_COUNT:-1000}" --sizes 2MiB --bucket photos)
small_clients=${SMALL_CLIENTS:-512}
photo_clients=${PHOTO_CLIENTS:-64}

prepare_store() {
  if [ -n "${EXTERNAL_PIDS:-}" ]; then SERVER_PIDS=$EXTERNAL_PIDS; else start_cluster; fi
}

# measure_row NAME FLAGS... prints the rate, p99/max in ms of each operation, and server CPU per request.
measure_row() {
  run_generator "${objects[@]}" --skip-preload --json "${@:2}" >"$directory/report.json" 2>"$directory/log" ||
    { cat "$directory/log" >&2; return 1; }
  jq -r --arg name "$1" '.summary as $summary | [
    $name, "\(.highest_rate // $summary.throughput | round)/s",
    if $summary.bytes_per_second >= 1e8 then "\($summary.bytes_per_second / 1e6 | round)MB/s" else empty end,
    ($summary.operations | to_entries[] | "\(.key) \(.value.p99_ms | round)/\(.value.max_ms | round)"),
    "cpu \(1e6 * .result.server_cpu_seconds / .result.sent_count | round)us",
    if .result.offered_rate and $summary.seconds_over_limit > 0 then
      "goodput \($summary.goodput | round)/s over-limit \($summary.seconds_over_limit)s" else empty end,
    if $summary.failed > 0 then "failed \($summary.failed)" else empty end,
    if $summary.refused > 0 then
      "refused \($summary.refused) in \([$summary.operations[].refusal_p99_ms] | max | round)ms" else empty end
  ] | join(" ")' "$directory/report.json"
}

# measure_closed_loop NAME CLIENT_COUNT FLAGS...
measure_closed_loop() {
  measure_row "$1" --concurrency "$2" --warmup 500ms --duration "${DURATION:-3}s" "${@:3}"
}

measure_operations() {
  prepare_store
  preload_objects "${small_objects[@]}"
  measure_closed_loop list "$photo_clients" --mix list
  measure_closed_loop get "$small_clients" --mix get
  measure_closed_loop mix "$small_clients"
  measure_row highest-rate --step-duration 2s --duration 5s --warmup 500ms
  measure_closed_loop put "$small_clients" --mix put
  measure_closed_loop delete "$small_clients" --mix delete --warmup 0s
}

measure_photos() {
  prepare_store
  preload_objects "${large_objects[@]}"
  # The first pass fills the caches.
  run_generator "${objects[@]}" --read-back-only >/dev/null 2>&1
  measure_closed_loop 2MiB-get-hot "$photo_clients" --mix get --keys zipf
  measure_closed_loop 2MiB-get-uniform "$photo_clients" --mix get --keys uniform
  measure_closed_loop 2MiB-mix "$photo_clients"
  measure_closed_loop 2MiB-put "$photo_clients" --mix put
}

measure_uploads() {
  local flood=${FLOOD:-$directory/flood} connection_count
  if [ -z "${FLOOD:-}" ]; then build_program ./test/flood "$flood"; fi
  for connection_count in 1 10; do
    prepare_store
    taskset -c "$generator_cpus" "$flood" part "$connection_count" --endpoint "${S3_ENDPOINTS%%,*}" \
      --duration "${DURATION:-3}s" | awk -v name="parts-on-$connection_count" \
      '{ split($1, rate, /[:\/]/); printf "%s %.0fMB/s %s\n", name, (rate[1] == 200) * rate[2] * 8.388608, $0 }'
  done
  prepare_store
  preload_objects "${large_objects[@]}" --photos 100
  measure_closed_loop 2MiB-put "$photo_clients" --mix put
}

measure_originals() {
  prepare_store
  preload_objects "${large_objects[@]}"
  run_generator "${objects[@]}" --read-back-only >/dev/null 2>&1
  measure_closed_loop 2MiB-get-uniform "$photo_clients" --mix get --keys uniform
  preload_objects "${large_objects[@]}" --sizes 512KiB-2MiB:60,2MiB-6MiB:36,6MiB-40MiB:4 --bucket originals
  run_generator "${objects[@]}" --read-back-only >/dev/null 2>&1
  measure_closed_loop originals-read "$photo_clients" --mix get:45,range:15
  measure_closed_loop originals-mix "$photo_clients" --mix get:45,range:15,put:8
}

measure_renditions() {
  prepare_store
  preload_objects "${large_objects[@]}" --renditions --sizes 14KiB:60,100KiB:25,400KiB:10,2MiB:5 --bucket renditions
  run_generator "${objects[@]}" --read-back-only >/dev/null 2>&1
  measure_closed_loop renditions-mix "$photo_clients"
  measure_row renditions-highest-rate --step-duration 1500ms --duration 4s --warmup 500ms
}

measure_shapes() {
  start_cluster --https
  preload_objects "${small_objects[@]}"
  measure_closed_loop default "$small_clients"
  measure_closed_loop newest "$small_clients" --keys newest
  measure_closed_loop viral "$small_clients" --keys viral:50,zipf:50
  measure_closed_loop ranges "$small_clients" --mix range:60,put:8
  measure_closed_loop signed "$small_clients" --sign-payload
  measure_closed_loop https "$small_clients" --endpoints "$S3_HTTPS_ENDPOINTS"
  preload_objects "${large_objects[@]}" --renditions --sizes 8KiB:70,100KiB:25,2MiB:5 --bucket renditions
  measure_closed_loop renditions "$((2 * photo_clients))"
  preload_objects "${large_objects[@]}"
  measure_closed_loop 2MiB-ranges "$photo_clients" --mix range
  measure_closed_loop 2MiB-get-https "$photo_clients" --mix get --keys zipf --endpoints "$S3_HTTPS_ENDPOINTS"
  measure_closed_loop 2MiB-put-signed "$photo_clients" --mix put --sign-payload
}

# run_in_background FUNCTION ARGUMENTS... starts FUNCTION, and stop_background ends it.
run_in_background() {
  touch "$directory/running"
  "$@" &
}

stop_background() {
  rm "$directory/running"
  wait $!
}

evict_blobs_from_page_cache() {
  while [ -e "$directory/running" ]; do
    find "$cluster_directory"/data-* -type f -size +1M -exec dd if={} iflag=nocache count=0 status=none \; || true
    sleep 0.1
  done
}

# measure_uniform_reads PREFIX CLIENT_COUNT
measure_uniform_reads() {
  run_generator "${objects[@]}" --read-back-only >/dev/null 2>&1
  measure_closed_loop "$1get-page-cache" "$2" --mix get --keys uniform
  measure_closed_loop "$1mix-page-cache" "$2" --keys uniform
  run_in_background evict_blobs_from_page_cache
  measure_closed_loop "$1get-disk" "$2" --mix get --keys uniform
  stop_background
}

measure_uncached() {
  start_cluster --node-flag gateway:--cache-size=0
  preload_objects "${small_objects[@]}"
  measure_uniform_reads "" "$small_clients"
  preload_objects "${large_objects[@]}"
  measure_uniform_reads 2MiB- "$photo_clients"
}

# inject_fault killed|frozen|slow PID starts 2 s into the measured part. A slow node runs for 5 ms in 50.
inject_fault() {
  sleep 3
  if [ "$1" = killed ]; then
    kill -KILL "$2"
    return
  fi
  while [ -e "$directory/running" ]; do
    kill -STOP "$2"
    sleep 0.045
    if [ "$1" = slow ]; then kill -CONT "$2" && sleep 0.004; fi
  done
  kill -CONT "$2"
}

measure_faults() {
  local row node
  for row in data-killed data-frozen data-slow leader-killed leader-frozen; do
    start_cluster
    preload_objects "${small_objects[@]}"
    node=data-1
    if [[ $row == leader-* ]]; then node=$("$photostore" status --json | jq -r .leader); fi
    run_in_background inject_fault "${row#*-}" "$(list_pids name "$node")"
    measure_row "$row" --rate "$((PEAK_RATE * 7 / 10))" --duration 8s
    stop_background
  done
}

measure_overload() {
  start_cluster
  preload_objects "${small_objects[@]}"
  measure_row overload --rate "$((PEAK_RATE * 2))" --duration 8s
  for pid in $(list_pids role gateway); do
    awk '/^VmHWM/ { printf "gateway-peak-memory %d MiB\n", $2 / 1024 }' "/proc/$pid/status"
  done
  measure_row after-overload --rate "$((PEAK_RATE / 2))" --duration 2s
}

for group in "${@:?expected at least one GROUP; see the header of this script}"; do
  "measure_$group"
done
