#!/usr/bin/env bash
# Performs one host's part of a fleet test. Run the same command on every host, for example with ssh:
# a host whose role has no part in the action does nothing. docs/fleet-test.md has the procedure.
#
# Usage: host.sh INVENTORY HOST DATA_DIRECTORY OUTPUT_DIRECTORY ACTION [ARGUMENTS]
#
# INVENTORY has a line for each host: "HOST meta|gateway|generator" or "HOST data RACK PROCESS_COUNT".
#
# Actions:
#   start ROLE... [-- FLAGS]    start the processes of these roles that are not running
#   signal SIGNAL               send SIGNAL to this host's processes
#   admin COMMAND...            first generator: run a photostore admin command
#   record-status SECONDS       first generator: append the status to status.jsonl once a second
#   preload FLAGS               generators: write the preloaded objects
#   load NAME START RATE FLAGS  generators: send RATE requests/s in total from START (Unix seconds)
#   sample NAME START SECONDS   record the use of the host, and the metrics of its first process, for time_report.py
#   read-back FLAGS             generators: verify the preloaded objects and all acknowledged PUTs
#
# Environment:
#   PHOTOSTORE_SECRET_FILE                    the cluster secret
#   AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY  on generators: the key that "admin init" prints
#   PHOTOSTORE_ZONE                           the zone of this host, if the cluster has zones
#   PHOTOSTORE                                the binary (default: photostore)
#   LISTEN_HOST                               the interface to listen on (default: HOST)
#   BASE_PORT                                 the port of a host's first process (default: 7000)
set -euo pipefail
shopt -s nullglob

if (($# < 5)); then
  echo "usage: $0 INVENTORY HOST DATA_DIRECTORY OUTPUT_DIRECTORY ACTION [ARGUMENTS]" >&2
  exit 2
fi
readonly inventory=$1 host=$2 data_directory=$3 output_directory=$4 action=$5
shift 5
: "${PHOTOSTORE:=photostore}" "${LISTEN_HOST:=$host}" "${BASE_PORT:=7000}"
readonly monitor_port_offset=500

list_hosts() { awk -v role="$1" '$2 == role { print $1 }' "$inventory"; }

if ! read -r _ role rack data_node_count < <(awk -v host="$host" '$1 == host' "$inventory"); then
  echo "host $host is not in the inventory $inventory" >&2
  exit 2
fi
PHOTOSTORE_META=$(list_hosts meta | sed "s/$/:$BASE_PORT/" | paste -sd,)
S3_ENDPOINTS=$(list_hosts gateway | sed "s|.*|http://&:$BASE_PORT|" | paste -sd,)
export PHOTOSTORE_META S3_ENDPOINTS
generator_count=$(list_hosts generator | wc -l)
generator_index=$(list_hosts generator | awk -v host="$host" '$1 == host { print NR - 1 }')
mkdir -p "$data_directory" "$output_directory"

# A process holds the lock on its PID file for as long as it runs.
is_running() { ! flock --nonblock "$1" true; }

# start_process INDEX FLAGS starts this host's process with that index, unless it is running.
start_process() {
  local name=$host-$1 port=$((BASE_PORT + $1))
  shift
  is_running "$output_directory/$name.pid" && return
  [[ $role == gateway ]] || set -- --dir "$data_directory/$name" --advertise "$host:$port" "$@"
  (
    flock 9
    echo "$BASHPID" >&9
    exec "$PHOTOSTORE" "$role" --name "$name" --listen "$LISTEN_HOST:$port" \
      --monitor-listen "$LISTEN_HOST:$((port + monitor_port_offset))" "$@"
  ) 9>"$output_directory/$name.pid" </dev/null >>"$output_directory/$name.log" 2>&1 &
}

start_roles() {
  local is_selected=false index
  while (($# > 0)) && [[ $1 != -- ]]; do
    [[ $1 != "$role" ]] || is_selected=true
    shift
  done
  shift || true
  $is_selected || return 0
  if [[ $role != data ]]; then
    start_process 0 "$@"
    return
  fi
  for ((index = 0; index < data_node_count; index++)); do
    start_process "$index" --host "$host" --rack "$rack" --weight 100 "$@"
  done
}

send_signal() {
  local pid_file
  for pid_file in "$output_directory"/*.pid; do
    if is_running "$pid_file"; then
      kill -s "$1" "$(<"$pid_file")"
    fi
  done
}

record_status() {
  local end=$((EPOCHSECONDS + $1)) status
  while ((EPOCHSECONDS < end)); do
    # The status is unavailable during an election.
    if status=$("$PHOTOSTORE" status --json); then
      jq -c --argjson time "$EPOCHREALTIME" '{
        time: $time, leader, settled, safety, copied_bytes, movement, by_copy_count: .partitions.by_copy_count,
        max_bytes_ratio: .spread.max_bytes_ratio, max_vnode_ratio: .spread.max_vnode_ratio,
        bytes: ([.data_nodes[].bytes] | add), blobs: ([.data_nodes[].blobs] | add),
        states: (.data_nodes | group_by(.state) | map({(.[0].state): length}) | add)
      }' <<<"$status" >>"$output_directory/status.jsonl"
    fi
    sleep 1
  done
}

run_sharded_bench() {
  "$PHOTOSTORE" bench --shard-index "$generator_index" --shard-count "$generator_count" "$@"
}

send_load() {
  local name=$1 start=$2 rate=$3
  shift 3
  # A repeated name would overwrite the acknowledgements that the read-back needs.
  set -o noclobber
  "$PHOTOSTORE" bench --skip-preload --start-at "$start" --rate "$((rate / generator_count))" --json \
    --acknowledgement-file "$data_directory/$name.acknowledged" "$@" >"$output_directory/$name.json"
}

read_back() {
  local file file_flags=()
  for file in "$data_directory"/*.acknowledged; do
    file_flags+=(--read-back-file "$file")
  done
  run_sharded_bench --read-back-only "${file_flags[@]}" "$@"
}

# record_counters prints the kernel's counters and the metrics of the host's first process, each line after its source.
record_counters() {
  echo "time $EPOCHREALTIME"
  grep --with-filename . /proc/{stat,diskstats,net/dev,net/snmp} | grep --invert-match --extended-regexp '^/proc/stat:(cpu[0-9]|intr)'
  # Fields 14 and 15 are the user and system time of a process.
  cat /proc/[0-9]*/stat 2>/dev/null |
    awk -v name="(${PHOTOSTORE##*/})" '$2 == name { ticks += $14 + $15 } END { print "process_ticks", ticks + 0 }' || true
  [[ $role == generator ]] ||
    curl --silent --max-time 5 "http://$LISTEN_HOST:$((BASE_PORT + monitor_port_offset))/metrics" | sed '/^#/d; s/^/metric /' || true
}

record_sample() {
  local prefix=$output_directory/$1.$role.$host start=$2 seconds=$3
  sleep $((start > EPOCHSECONDS ? start - EPOCHSECONDS : 0))
  record_counters >"$prefix.before"
  sleep "$seconds"
  record_counters >"$prefix.after"
}

case $action in
  start) start_roles "$@" ;;
  signal) send_signal "$1" ;;
  admin) [[ $generator_index != 0 ]] || "$PHOTOSTORE" "$@" ;;
  record-status) [[ $generator_index != 0 ]] || record_status "$1" ;;
  preload) [[ $role != generator ]] || run_sharded_bench --preload-only "$@" ;;
  load) [[ $role != generator ]] || send_load "$@" ;;
  sample) record_sample "$@" ;;
  read-back) [[ $role != generator ]] || read_back "$@" ;;
  *)
    echo "unknown action $action: expected start, signal, admin, record-status, preload, load, sample or read-back" >&2
    exit 2
    ;;
esac
