#!/usr/bin/env bash
# Grows a cluster to each number of objects, and times fsck on it without a limit on its rate.
#
# Usage: scripts/bench-fsck.sh OBJECT_COUNT...    (ascending; each object takes 12 KiB of disk)
#
# Environment, beside that of bench-functions.sh:
#   RUN_COUNT  audits at each size (default: 3)
#   RATE       requests a second of a main job, which at the end runs alone and beside audits at the default limit
#   DURATION   seconds of each run of the main job (default: 10)
set -euo pipefail
source "$(dirname "$0")/bench-functions.sh"

count_ticks() {
  list_pids role "$1" | xargs -I{} cat /proc/{}/stat | awk '{ ticks += $14 + $15 } END { print ticks }'
}

# time_audit [FLAGS OF photostore fsck] fails if the audit finds a fault.
time_audit() {
  local TIMEFORMAT='%R %U %S' meta_ticks data_ticks
  meta_ticks=$(count_ticks meta) data_ticks=$(count_ticks data)
  { time taskset -c "$generator_cpus" "$photostore" fsck --json "$@" >"$directory/report" 2>&3; } 3>&2 2>"$directory/time"
  awk -v objects="$(jq .objects "$directory/report")" -v meta=$(($(count_ticks meta) - meta_ticks)) \
    -v data=$(($(count_ticks data) - data_ticks)) '{
      printf "%d objects: %.0f/s, us each: command %.1f, members %.1f, data nodes %.1f\n",
        objects, objects / $1, ($2 + $3) * 1e6 / objects, meta * 1e4 / objects, data * 1e4 / objects }' "$directory/time"
}

run_main_job() {
  run_generator "${objects[@]}" --skip-preload --rate "$RATE" --duration "${DURATION:-10}s" --json |
    jq --raw-output --arg name "$1" '.summary | "\($name): \(.throughput | round)/s, \(.failed + .refused) errors, " +
      "p99 GET \(.operations.get.p99_ms) ms, PUT \(.operations.put.p99_ms) ms"'
}

start_cluster
stored_count=0
for object_count in "$@"; do
  preload_objects --seed "$object_count" --photos $((object_count - stored_count)) --sizes 16B
  stored_count=$object_count
  for _ in $(seq "${RUN_COUNT:-3}"); do
    time_audit --max-rate 0
  done
done
if [ -n "${RATE:-}" ]; then
  preload_objects --seed 1 --photos 20000
  for _ in $(seq "${RUN_COUNT:-3}"); do
    run_main_job alone
    run_main_job 'beside fsck' &
    while kill -0 $! 2>/dev/null; do
      time_audit
    done >"$directory/audits"
    wait $!
    awk '{ seconds += $1 / ($3 + 0); objects += $1 } END { printf "fsck beside the main job: %.0f/s\n", objects / seconds }' \
      "$directory/audits"
  done
fi
