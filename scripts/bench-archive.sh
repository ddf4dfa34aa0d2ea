#!/usr/bin/env bash
# Measures what an encrypted `backup --follow` costs the main job, and how far it lags at 16,000 writes a second.
# One closed loop runs throughout, and the follower is suspended in half of its windows, so that drift affects both alike.
#
# Usage: scripts/bench-archive.sh [WINDOW_COUNT [LAG_SECONDS]]
#
# bench-functions.sh lists the environment variables.
set -euo pipefail
source "$(dirname "$0")/bench-functions.sh"
window_count=${1:-24} lag_seconds=${2:-20}

# read_cpu_ticks PID,... prints the CPU time of the processes.
read_cpu_ticks() {
  local pid
  for pid in ${1//,/ }; do cat "/proc/$pid/stat"; done | awk '{ total += $14 + $15 } END { print total }'
}

sleep_until() { sleep "$(jq -n "[$1 - now, 0] | max")"; }

start_cluster
preload_objects --seed 1
"$photostore" recovery-key "$directory/key" >/dev/null
taskset -c "$server_cpus" "$photostore" backup --follow "$directory/archive" --encrypt-to "$directory/key.pub" &
follower_pid=$!
disown
trap 'kill -KILL $follower_pid; remove_cluster; rm -rf "$directory"' EXIT

# A window has two seconds. In the first, which is not counted, the follower catches up.
start=$((EPOCHSECONDS + 3))
run_generator --seed 1 --skip-preload --concurrency 512 --duration "$((2 * window_count))s" --start-at "$start" --json \
  >"$directory/load.json" 2>"$directory/log" &
for ((window = 0; window < window_count; window++)); do
  signals=(STOP CONT CONT STOP)
  sleep_until $((start + 2 * window))
  kill "-${signals[window % 4]}" "$follower_pid"
  sleep_until $((start + 2 * window + 1))
  first_ticks=$(read_cpu_ticks "$SERVER_PIDS,$follower_pid")
  sleep_until $((start + 2 * window + 2))
  echo "{\"second\": $((2 * window + 1)), \"signal\": \"${signals[window % 4]}\",
    \"ticks\": $(($(read_cpu_ticks "$SERVER_PIDS,$follower_pid") - first_ticks))}"
done >"$directory/windows.json"
wait $!
kill -CONT "$follower_pid"
jq -rs --slurpfile load "$directory/load.json" --argjson tick_rate "$(getconf CLK_TCK)" 'group_by(.signal)[]
  | (map($load[0].summary.series[.second][]?.succeeded) | add) as $requests
  | "\(if .[0].signal == "CONT" then "with" else "without" end) the follower: \($requests / length | round) requests/s, "
    + "\((map(.ticks) | add) / $tick_rate / $requests * 1e7 | round / 10) µs of CPU each"' "$directory/windows.json"

leader=$("$photostore" status --json | jq -r .leader)
monitor_address=$(jq -r --arg name "$leader" '.nodes[] | select(.name == $name) | .monitor_address' "$cluster_directory/cluster.json")
run_generator --mix put --sizes 1KiB --photos 1 --rate 16000 --duration "${lag_seconds}s" --json \
  >"$directory/load.json" 2>"$directory/log" &
sleep 1
while kill -0 $! 2>/dev/null; do
  requested_at=$EPOCHREALTIME
  applied_index=$(curl -fsS "$monitor_address/metrics" | awk '$1 == "photostore_raft_applied_index" { printf "%d", $2 }')
  until [[ $(<"$directory/archive/chain-000000000001/chain.json") =~ end_index\":([0-9]+) ]] &&
    ((BASH_REMATCH[1] >= applied_index)); do
    sleep 0.005
  done
  echo "[$requested_at, $EPOCHREALTIME]"
done >"$directory/lags.json"
jq -rs --slurpfile load "$directory/load.json" \
  '"highest lag: \(map(.[1] - .[0]) | max * 1000 | round) ms at \($load[0].summary.throughput | round) writes/s"' "$directory/lags.json"
