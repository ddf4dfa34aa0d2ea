#!/usr/bin/env bash
# Usage: scripts/bench-main-job.sh [FLAG of "photostore bench"]...
#
# Builds photostore, starts a default local cluster on the first half of the cores, and runs the
# main job from the other half. Without flags it searches for the highest rate within the latency
# limits. The last line of its output holds the figure.
#
# Environment:
#   DEV_FLAGS  Further flags of "photostore dev".
#   TMPDIR     Parent of the cluster's directory. It must be on a real disk.
set -euo pipefail
cd "$(dirname "$0")/.."

directory=$(mktemp -d)
binary=$directory/photostore
trap '"$binary" dev stop --dir "$directory/cluster" >/dev/null; rm -rf "$directory"' EXIT
CGO_ENABLED=0 go build -o "$binary" ./cmd/photostore

core_count=$(nproc)
read -ra dev_flags <<<"${DEV_FLAGS:-}"
taskset -c "0-$((core_count / 2 - 1))" "$binary" dev --dir "$directory/cluster" --detach "${dev_flags[@]}" >/dev/null
source "$directory/cluster/env"
server_pids=$(grep -oE '"pid": *[0-9]+' "$directory/cluster/processes.json" | grep -oE '[0-9]+' | paste -sd,)
taskset -c "$((core_count / 2))-$((core_count - 1))" "$binary" bench --server-pids "$server_pids" "$@"
