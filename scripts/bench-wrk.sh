#!/usr/bin/env bash
# Starts a new cluster and runs the main job's mix against it with wrk, a load generator that shares
# no code with photostore: a closed loop over presigned URLs, from several processes.
#
# Usage: scripts/bench-wrk.sh [CONNECTIONS [SECONDS]]
#
# It needs wrk and python3. OBJECT_COUNT objects are preloaded (default: 50000).
# bench-functions.sh lists the other environment variables.
set -euo pipefail
scripts=$(dirname "$0")
source "$scripts/bench-functions.sh"
connection_count=${1:-512} seconds=${2:-10} process_count=8

start_cluster
IFS=, read -ra endpoints <<<"$S3_ENDPOINTS"
# There are upload URLs for 20,000 PUTs a second.
python3 "$scripts/wrk/prepare.py" "$directory" $((20000 * seconds))
pids=()
# wrk starts its clock after its last thread, yet counts the earlier ones' requests. So each has one.
for ((index = 0; index < process_count; index++)); do
  taskset -c "$generator_cpus" wrk --threads 1 --connections $((connection_count / process_count)) --duration "${seconds}s" \
    --script "$scripts/wrk/main-job.lua" "${endpoints[index % ${#endpoints[@]}]}" \
    -- "$directory" "$index" $process_count >"$directory/wrk-$index.txt" &
  pids+=($!)
done
for pid in "${pids[@]}"; do
  wait "$pid"
done
awk '/^result:/ { print; total += $2 } END { print "throughput: " total " requests/s" }' "$directory"/wrk-*.txt
