#!/usr/bin/env bash
# Starts a new cluster, runs the main job against it, and prints the figure last:
#
#   highest rate: N requests/s
#
# Usage: scripts/bench-main-job.sh [FLAGS OF photostore bench]
#
# With --rate or --concurrency, the last line ends with "throughput: N requests/s".
# bench-functions.sh lists the environment variables.
set -euo pipefail
source "$(dirname "$0")/bench-functions.sh"

start_cluster
run_generator "$@"
