#!/usr/bin/env bash
# Starts a metadata group with a bulk-loaded index of sealed photos, and measures it alone.
#
# Usage: scripts/bench-metadata.sh [STEP...]
# A step is one argument with flags of "metabench run", or "restart", which kills all members and starts them again.
# This ends in a few seconds:
#   OBJECTS=65536 scripts/bench-metadata.sh '--commits=500 --lookups=2000 --warmup=1s --duration=1s'
#
# Environment, beside that of bench-functions.sh. PHOTOSTORE may be release 0.4.0.
#   OBJECTS        objects to load (default: 1000000)
#   PLAIN          1 for short keys and two constant headers
#   VOTERS         members (default: 3)
#   MEMORY         --memory of each member (default: 2GiB)
#   EVICT          1 drops the tables from the page cache every second, so that their reads reach the disk
#   MEMBER_TMPDIR  parent of the members' directories, such as /dev/shm where they would share one disk
#   METABENCH      binary of test/metabench (default: built from this checkout)
set -euo pipefail
source "$(dirname "$0")/bench-functions.sh"
voters=${VOTERS:-3}
dataset=(--objects "${OBJECTS:-1000000}" ${PLAIN:+--plain})
metabench=${METABENCH:-$directory/metabench}
[ -n "${METABENCH:-}" ] || build_program ./test/metabench "$metabench"
mapfile -t members < <(seq -f meta-%g "$voters")
member_directories=("${members[@]/#/$cluster_directory/}")

if [ -n "${MEMBER_TMPDIR:-}" ]; then
  member_parent=$(mktemp -d "$MEMBER_TMPDIR/photostore-bench.XXXXXX")
  trap 'remove_cluster; rm -rf "$directory" "$member_parent"' EXIT
  prepare_cluster_directory() {
    mkdir "$cluster_directory" "${members[@]/#/$member_parent/}"
    ln --symbolic "$member_parent"/* "$cluster_directory"
  }
fi

start_nodes() {
  local name
  for name in "$@"; do
    taskset -c "$server_cpus" "$photostore" dev start --dir "$cluster_directory" "$name" >/dev/null
  done
}

wait_for_data_nodes() {
  until "$photostore" status --json 2>/dev/null | jq -e '[.data_nodes[].state] == ["up", "up", "up"]' >/dev/null; do
    sleep 0.2
  done
}

# read_counters prints for each member its CPU ticks, its bytes read and written, and its peak memory in KiB.
read_counters() {
  local pid
  for pid in $(list_pids role meta); do
    awk 'FILENAME ~ /stat$/ { printf "%d", $14 + $15 } /^(read_bytes|write_bytes|VmHWM):/ { printf " %s", $2 }
      END { print "" }' "/proc/$pid/"{stat,io,status}
  done
}

count_loaded_tables() {
  find "${member_directories[0]}/index" -ignore_readdir_race -name '*.sst' ! -newer "$directory/loaded" | wc -l
}

run_step() {
  local flags counters start_seconds=$EPOCHREALTIME
  read -ra flags <<<"$1"
  [ -z "${EVICT:-}" ] || flags+=("${member_directories[@]/#/--evict=}")
  counters=$(read_counters)
  taskset -c "$generator_cpus" "$metabench" run "${dataset[@]}" "${flags[@]}"
  paste <(echo "$counters") <(read_counters) | awk -v start="$start_seconds" -v end="$EPOCHREALTIME" '{
    seconds = end - start
    printf "member %d: %.1f cores, read %.0f MB/s, wrote %.0f MB/s, peak %d MiB\n",
      NR, ($5 - $1) / 100 / seconds, ($6 - $2) / 1e6 / seconds, ($7 - $3) / 1e6 / seconds, $8 / 1024 }'
  echo "compactions have left $(count_loaded_tables) of the $loaded_table_count loaded tables"
  curl --silent "http://$(jq -r '.[] | select(.name == "meta-1") | .monitor_address' \
    "$cluster_directory/processes.json")/metrics" |
    awk '/^photostore_index_table_metadata_bytes/ { printf "table metadata: %d MiB\n", $2 / 2^20 }'
}

restart_members() {
  local start_seconds
  list_pids role meta | xargs kill -KILL
  sleep 1
  [ -z "${EVICT:-}" ] || find -H "${member_directories[@]}" -type f -exec dd if={} iflag=nocache count=0 status=none \;
  start_seconds=$SECONDS
  start_nodes "${members[@]}"
  wait_for_data_nodes
  echo "the restarted group answered after $((SECONDS - start_seconds)) s"
}

start_cluster --meta-nodes "$voters" --data-nodes 3 --gateways 1 --partitions 65536 --repair-delay 1000h \
  --node-flag "meta:--memory=${MEMORY:-2GiB}"
# The data nodes store only the recovery log. They have none of the blobs, and must not look for them.
"$photostore" background pause >/dev/null
sleep 2 # The recovery log stores its first checkpoint.
"$photostore" dev stop --dir "$cluster_directory" >/dev/null
"$metabench" fill "${dataset[@]}" "${member_directories[@]}"
touch "$directory/loaded"
loaded_table_count=$(count_loaded_tables)
start_nodes "${members[@]}" data-{1,2,3}
wait_for_data_nodes
sleep 2 # The map may still have the data nodes' former incarnations.
for step in "${@:-}"; do
  if [ "$step" = restart ]; then
    restart_members
  else
    run_step "$step"
  fi
done
