#!/usr/bin/env bash
# Starts a new cluster, runs the main job against it, and prints the figure last:
#
#   highest rate: N requests/s
#
# Usage: scripts/bench-main-job.sh [FLAGS OF photostore bench]
#
# With --rate or --concurrency, the last line ends with "throughput: N requests/s".
#
# Environment:
#   PHOTOSTORE      binary of the servers (default: built from this checkout)
#   GENERATOR       binary of the load generator (default: PHOTOSTORE)
#   SERVER_CPUS     CPU list of the servers (default: the first half of the available CPUs)
#   GENERATOR_CPUS  CPU list of the generator (default: the second half)
#   DEV_FLAGS       further flags of photostore dev, separated by spaces
#   BASE_PORT       first port of the cluster (default: 9500)
#   TMPDIR          parent of the cluster's directory, on the disk to measure (default: /var/tmp)
set -euo pipefail

directory=$(mktemp -d "${TMPDIR:-/var/tmp}/photostore-bench.XXXXXX")
photostore=${PHOTOSTORE:-$directory/photostore}
clean_up() {
  if [ -e "$directory/cluster/cluster.json" ]; then
    "$photostore" dev stop --dir "$directory/cluster" >/dev/null
  fi
  rm -rf "$directory"
}
trap clean_up EXIT
if [ -z "${PHOTOSTORE:-}" ]; then
  go build -C "$(dirname "$0")/.." -o "$photostore" ./cmd/photostore
fi

cpus=()
for range in $(taskset -cp $$ | sed 's/.*: //; s/,/ /g'); do
  mapfile -t -O "${#cpus[@]}" cpus < <(seq "${range%-*}" "${range#*-}")
done
server_cpus=${SERVER_CPUS:-$(IFS=,; echo "${cpus[*]:0:(${#cpus[@]} + 1) / 2}")}
generator_cpus=${GENERATOR_CPUS:-$(IFS=,; echo "${cpus[*]:${#cpus[@]} / 2}")}
echo "servers on CPUs $server_cpus, generator on CPUs $generator_cpus" >&2

read -ra dev_flags <<<"${DEV_FLAGS:-}"
taskset -c "$server_cpus" "$photostore" dev --dir "$directory/cluster" --detach \
  --base-port "${BASE_PORT:-9500}" "${dev_flags[@]}" >/dev/null
source "$directory/cluster/env"
server_pids=$(sed -n 's/.*"pid": \([0-9]*\).*/\1/p' "$directory/cluster/processes.json" | paste -sd,)
taskset -c "$generator_cpus" "${GENERATOR:-$photostore}" bench --server-pids "$server_pids" "$@"
