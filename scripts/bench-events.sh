#!/usr/bin/env bash
# Starts a new cluster, and measures the rate of its events and their delay from the commit.
#
# Usage: scripts/bench-events.sh [FLAGS OF test/eventbench] [-- FLAGS OF photostore bench]
#
# Without "--", the load is 40,000 commits a second that bypass the gateways. With it, the load is the main job.
# EVENTBENCH is the binary of test/eventbench (default: built from this checkout).
# bench-functions.sh lists the other environment variables.
set -euo pipefail
source "$(dirname "$0")/bench-functions.sh"

if [ -z "${EVENTBENCH:-}" ]; then
  EVENTBENCH=$directory/eventbench
  build_program ./test/eventbench "$EVENTBENCH"
fi
start_cluster
arguments=()
for argument in "$@"; do
  arguments+=("$argument")
  if [ "$argument" = -- ]; then
    arguments+=("${GENERATOR:-$photostore}" bench --server-pids "$SERVER_PIDS")
  fi
done
taskset -c "$generator_cpus" "$EVENTBENCH" "${arguments[@]}"
