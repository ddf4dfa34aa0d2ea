#!/usr/bin/env bash
# Times the upload of a checkpoint, and `photostore restore` after the loss of every metadata disk.
# The index is bulk-loaded, so its objects have no bytes. The uploads after the checkpoint are real, and are replayed.
#
# Usage: scripts/bench-restore.sh [OBJECT_COUNT [UPLOAD_SECONDS [MEMBER_COUNT]]]
#
# Each million objects needs 0.8 GB of disk, and 0.15 GB for each member.
# CHANGE_SECONDS adds that many seconds of 8,000 commits a second to the log. They take 13 MB of disk a second.
# METABENCH is the binary of test/metabench (default: built from this checkout).
# bench-functions.sh lists the other environment variables.
set -euo pipefail
source "$(dirname "$0")/bench-functions.sh"
object_count=${1:-10000000} upload_seconds=${2:-10} member_count=${3:-3}
mapfile -t members < <(seq -f 'meta-%g' "$member_count")

start_nodes() {
  local name
  for name in "$@"; do
    taskset -c "$server_cpus" "$photostore" dev start --dir "$cluster_directory" "$name" >/dev/null
  done
}

list_checkpoints() { grep -rh --include='meta-*.log' 'stored a checkpoint' "$cluster_directory" | sort; }

wait_until_recoverable() {
  until { "$photostore" status --json || true; } 2>/dev/null | jq -e .recoverable >/dev/null; do sleep 0.2; done
}

measure_seconds_since() { jq -n "(now - $1) * 10 | round / 10"; }

metabench=${METABENCH:-$directory/metabench}
[ -n "${METABENCH:-}" ] || build_program ./test/metabench "$metabench"
start_cluster --meta-nodes "$member_count" --data-nodes 3 --gateways 1 --partitions 65536
wait_until_recoverable
# The data nodes would otherwise search for the bytes of the loaded objects.
"$photostore" background pause >/dev/null
"$photostore" dev stop --dir "$cluster_directory" >/dev/null
"$metabench" fill --objects "$object_count" "$cluster_directory"/meta-*/
start_nodes "${members[@]}" data-{1..3} gateway-1
wait_until_recoverable

# The load is not in the log, so only a new checkpoint has it. A rotation starts one.
checkpoint_count=$(list_checkpoints | wc -l) start=$EPOCHREALTIME
"$photostore" data-key rotate --now >/dev/null
while (($(list_checkpoints | wc -l) == checkpoint_count)); do sleep 0.1; done
echo "checkpoint: $(measure_seconds_since "$start") s, $(list_checkpoints | tail -1 | grep -o 'bytes=[0-9]*')"

SERVER_PIDS=$(list_pids role meta | paste -sd,)
run_generator --mix put --sizes 1KiB --photos 1 --concurrency 256 --duration "${upload_seconds}s" --json 2>"$directory/log" |
  jq -r '"uploads after the checkpoint: \([.summary.series[][].succeeded] | add)"'

if [ -n "${CHANGE_SECONDS:-}" ]; then
  "$metabench" run --objects "$object_count" --commits 8000 --lookups 0 --warmup 0s --duration "${CHANGE_SECONDS}s"
fi
echo "checkpoints that have shortened the log since: $(($(list_checkpoints | wc -l) - checkpoint_count - 1))"

for name in "${members[@]}"; do
  kill -KILL "$(list_pids name "$name")"
done
sleep 1
rm -rf "${members[@]/#/$cluster_directory/}"
start_nodes "${members[@]}"
start=$EPOCHREALTIME
"$photostore" restore
echo "restore: $(measure_seconds_since "$start") s"
"$photostore" bucket list
