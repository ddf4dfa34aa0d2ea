#!/usr/bin/env bash
# Measures a cluster at and beyond its capacity, and prints one line for each row. Needs jq and curl.
#
# Usage: scripts/bench-capacity.sh GROUP...
#
#   phones, phones_https  one gateway with slow uploads and downloads of 2 MB, and a fast client beside them
#   shared                overload of the main job, with all servers on the same CPUs
#   gateway               the same with one gateway on one CPU
#   cluster               the same with one gateway, and all other nodes on one CPU
#   photos                overload with objects of 2 MB
#   pause                 one of two gateways stops for 150 ms, near the capacity
#
# Environment, in addition to that of bench-functions.sh:
#   PHONE_COUNT      slow uploads, half of them chunked, and as many downloads (default: 5000)
#   SPOOL_DIRECTORY  the gateway's --spool-dir, which needs 4 MB free for each of PHONE_COUNT (default: /var/tmp)
#   PERCENTAGES      offered loads, relative to the closed loop (default: 120 200 500)
#   PAUSE_PERCENTAGE the same for pause. An open loop forms larger batches, and sustains more (default: 110)
#   DURATION         measured seconds of a row (default: 8, and 20 for phones)
set -euo pipefail
source "$(dirname "$0")/bench-functions.sh"

# run_quietly REPORT_NAME FLAGS... runs the generator on the preloaded objects.
run_quietly() {
  run_generator "${objects[@]}" --skip-preload --json "${@:2}" >"$directory/$1.json" 2>"$directory/$1.log" ||
    [ -s "$directory/$1.json" ] || { cat "$directory/$1.log" >&2; return 1; }
}

# print_report REPORT_NAME prints successes and timely successes a second, and p50/p99 in ms.
print_report() {
  jq -r --arg name "$1" '.summary | [
    $name, "ok \(.throughput | round)/s timely \(.goodput | round)/s",
    (.operations | to_entries[] | "\(.key) \(.value.p50_ms | round)/\(.value.p99_ms | round)"),
    if .refused > 0 then "503 \(.refused) in \([.operations[].refusal_p99_ms] | max | round)ms" else empty end,
    if .failed > .refused + .dropped then "errors \(.failed - .refused - .dropped)" else empty end
  ] | join(" ")' "$directory/$1.json"
}

# print_series REPORT_NAME prints the timely successes and the GET p99 of each second. The last seconds include the requests that
# were still queued when the overload ended, and were served then.
print_series() {
  jq -r '.summary.series | map("\([.[] | .succeeded - .slow] | add)/\(.get.p99_ms // 0 | round)") | "  " + join(" ")' "$directory/$1.json"
}

# sum_gateway_metric PATTERN adds the series of gateway-1 that match.
sum_gateway_metric() {
  curl -s "http://$(jq -r '.nodes[] | select(.name == "gateway-1") | .monitor_address' "$cluster_directory/cluster.json")/metrics" |
    awk -v pattern="^$1" '$1 ~ pattern { sum += $2 } END { printf "%.0f\n", sum }'
}

# measure_phones_at ENDPOINT_VARIABLE. One replica keeps the data nodes, which share the machine, out of the way.
measure_phones_at() {
  local count=${PHONE_COUNT:-5000} ramp=20 duration=${DURATION:-20} pids=() name
  start_cluster --https --gateways 1 --data-nodes 3 --replicas 1 --node-flag "gateway:--spool-dir=${SPOOL_DIRECTORY:-/var/tmp}"
  preload_objects --seed 1 --photos 1000 --sizes 2MB --endpoints "${!1}"
  local fast=(--rate 100 --mix get:3,put:1) slow=(--link-rates 8KB-200KB --timeout 10m --warmup 0s --ramp "${ramp}s" --duration "$((ramp + duration))s")
  run_quietly at-rest "${fast[@]}" --duration "$((duration / 2))s"
  run_quietly slow-get "${slow[@]}" --mix get --concurrency "$count" &
  pids+=($!)
  run_quietly slow-put "${slow[@]}" --mix put --concurrency "$((count / 2))" &
  pids+=($!)
  run_quietly slow-chunked "${slow[@]}" --mix put --concurrency "$((count / 2))" --chunked &
  pids+=($!)
  sleep "$ramp"
  local cpu_before connection_count spool_bytes cpu_seconds
  cpu_before=$(sum_gateway_metric process_cpu_seconds_total)
  connection_count=$(sum_gateway_metric photostore_gateway_connections)
  run_quietly beside "${fast[@]}" --duration "$((duration - 2))s"
  cpu_seconds=$(($(sum_gateway_metric process_cpu_seconds_total) - cpu_before))
  spool_bytes=$(sum_gateway_metric photostore_gateway_spool_bytes)
  wait "${pids[@]}"
  for name in at-rest beside slow-get slow-put slow-chunked; do print_report "$name"; done
  echo "connections $connection_count evicted $(sum_gateway_metric photostore_gateway_evicted)" \
    "cores $((cpu_seconds / (duration - 1))) spool $((spool_bytes >> 20)) MiB" \
    "$(awk '/^VmHWM/ { printf "peak %d MiB", $2 / 1024 }' "/proc/$(list_pids role gateway)/status")"
}

measure_phones() { measure_phones_at S3_ENDPOINTS; }

measure_phones_https() { measure_phones_at S3_HTTPS_ENDPOINTS; }

# measure_capacity NAME CLIENT_COUNT sets capacity to the rate of a closed loop.
measure_capacity() {
  run_quietly "$1" --concurrency "$2" --duration 2s
  print_report "$1"
  capacity=$(jq '.summary.throughput | round' "$directory/$1.json")
}

# measure_overload NAME CLIENT_COUNT offers multiples of the capacity, and then half of it at once. The generator drops a request
# that finds no free connection, as a load balancer does; otherwise every request would be late before it is sent.
measure_overload() {
  local percentage
  measure_capacity "$@"
  for percentage in ${PERCENTAGES:-120 200 500}; do
    run_quietly "$percentage%" --rate "$((capacity * percentage / 100))" --queue-timeout 5ms --warmup 0s --duration "${DURATION:-8}s"
  done
  run_quietly 50% --rate "$((capacity / 2))" --warmup 0s --duration 1s
  for percentage in ${PERCENTAGES:-120 200 500}; do
    print_report "$percentage%"
    print_series "$percentage%"
  done
  print_report 50%
}

measure_pause() {
  start_cluster
  preload_objects --seed 1 --photos 20000
  measure_capacity pause 512
  local pid
  pid=$(list_pids name gateway-1)
  (sleep 1.5 && kill -STOP "$pid" && sleep 0.15 && kill -CONT "$pid") &
  run_quietly paused --rate "$((capacity * ${PAUSE_PERCENTAGE:-110} / 100))" --warmup 0s --duration 5s
  wait
  print_report paused
}

measure_shared() {
  start_cluster
  preload_objects --seed 1 --photos 20000
  measure_overload shared 512
}

measure_gateway() {
  GATEWAY_CPUS=${server_cpus%%,*} server_cpus=${server_cpus#*,} start_cluster --gateways 1
  preload_objects --seed 1 --photos 20000
  measure_overload gateway 128
}

measure_cluster() {
  GATEWAY_CPUS=${server_cpus#*,} server_cpus=${server_cpus%%,*} start_cluster --gateways 1
  preload_objects --seed 1 --photos 10000
  measure_overload cluster 512
}

measure_photos() {
  start_cluster
  preload_objects --seed 1 --photos 500 --sizes 2MB
  measure_overload photos 64
}

for group in "${@:?expected at least one GROUP; see the header of this script}"; do
  "measure_$group"
done
