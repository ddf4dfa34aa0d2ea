#!/usr/bin/env bash
# Measures copying beside the photo feed on six emulated hard disks. It prints the speed of the receiving nodes and the
# share of their disks' idle time that the copying takes, and then the clients' latencies during the copying.
#
# Usage: scripts/bench-repair.sh loss|retirement|join [FLAGS OF photostore bench]
#
# Copying is paused for the first seconds after the event, which show the idle time that the clients leave.
# bench-hard-disks.sh lists the requirements and the environment variables. One more applies here:
#   CHURN  if set, the disks are about 80% full, and deleted uploads of mixed sizes lie between the photos.
#          Their compaction and a scrub that is due at 6 MB/s run beside the copying
set -euo pipefail

case ${1:-} in
loss) export receivers='1 2 4 5 6' change='kill -KILL $(list_pids name data-3)' ;;
retirement) export receivers='1 2 4 5 6' change='$photostore node retire data-3' ;;
join) export receivers=7 change='$photostore dev add --dir $cluster_directory --data-nodes 1' ;;
*)
  echo "unknown event '${1:-}'; expected loss, retirement or join" >&2
  exit 2
  ;;
esac

sample_copying() {
  local number
  for number in $receivers; do
    cat "$disks_directory/control/disk-$number/counters"
  done | jq -s "{time: $EPOCHREALTIME, count: length, busy_seconds: (map(.busy_ns) | add / 1e9),
    $(sum_metrics '(backfill|scrub|compaction)_bytes_total|data_(capacity|available)_bytes' | sed 's/ /: /; s/$/,/')}" \
    >>"$directory/copying"
}

start_copying() {
  "$photostore" background pause
  eval "$change"
  sleep 2
  sample_copying
  sleep 6
  sample_copying
  "$photostore" background resume
  sleep 2
  sample_copying
} >/dev/null

print_copying() {
  sample_copying
  jq -rs 'def rate($name): (.[1][$name] - .[0][$name]) / (.[1].time - .[0].time) / .[0].count;
    def megabytes($name): rate($name + "_bytes_total") / 1e5 | round / 10;
    (1 - rate("busy_seconds")) as $idle | .[2:]
    | "\(megabytes("backfill")) MB/s to each receiver, in \(100 - 100 * (1 - rate("busy_seconds")) / $idle | round)% "
    + "of an idle time of \(100 * $idle | round)%; "
    + "disks \(100 - 100 * .[0].data_available_bytes / .[0].data_capacity_bytes | round)% to "
    + "\(100 - 100 * .[1].data_available_bytes / .[1].data_capacity_bytes | round)% full; "
    + "MB/s for each receiver: scrub \(megabytes("scrub")), compaction \(megabytes("compaction"))"' "$directory/copying"
}

# start_churn begins before the preload, so that the first segments are mostly garbage.
start_churn() {
  "$photostore" background pause
  run_generator --bucket churn --photos 1 --sizes 8KB-250KB:9,300KB-1MB:1 --mix put:9,delete:8 \
    --rate $((PHOTOS * 2 / 3)) --warmup 0s --duration 10s &
  sleep 5
} >/dev/null 2>&1

export PHOTOS=${PHOTOS:-2200} DEV_FLAGS="--repair-delay 1s ${DEV_FLAGS:-}" EVENT=start_copying
warmup=10s
if [ -n "${CHURN:-}" ]; then
  export BEFORE=start_churn
  # The churn of hours is erased without the disks' delay.
  EVENT='set_slowdown 0; sleep 14; set_slowdown 1; start_copying' warmup=24s
  DEV_FLAGS+=" --node-flag data:--capacity=$((PHOTOS * 2))MB --node-flag data:--scrub-interval=$((PHOTOS / 4))s"
fi
export -f sample_copying start_copying print_copying start_churn
AFTERWARDS="print_copying; ${AFTERWARDS:-}" \
  exec "$(dirname "$0")/bench-hard-disks.sh" --rate 225 --warmup $warmup --duration 18s "${@:2}"
