# shellcheck shell=bash
# Functions of the bench-*.sh scripts. Source this file.
#
# Environment:
#   PHOTOSTORE      binary of the servers (default: built from this checkout, without cgo like a release)
#   GENERATOR       binary of the load generator (default: PHOTOSTORE)
#   SERVER_CPUS     CPU list of the servers (default: the first half of the available CPUs)
#   GATEWAY_CPUS    one CPU list for each gateway, separated by spaces. SERVER_CPUS then has only the other nodes
#   GENERATOR_CPUS  CPU list of the generator (default: the second half)
#   DEV_FLAGS       further flags of photostore dev, separated by spaces
#   BASE_PORT       first port of the cluster (default: 9500)
#   TMPDIR          parent of the cluster's directory, on the disk to measure (default: /var/tmp)

directory=$(mktemp -d "${TMPDIR:-/var/tmp}/photostore-bench.XXXXXX")
cluster_directory=$directory/cluster
photostore=${PHOTOSTORE:-$directory/photostore}

# start_cluster [FLAGS OF photostore dev] replaces the cluster with a new one.
start_cluster() {
  local dev_flags cpu_list gateway_count=0
  read -ra dev_flags <<<"${DEV_FLAGS:-}"
  remove_cluster
  prepare_cluster_directory
  taskset -c "$server_cpus" "$photostore" dev --dir "$cluster_directory" --detach \
    --base-port "${BASE_PORT:-9500}" "$@" "${dev_flags[@]}" >/dev/null
  for cpu_list in ${GATEWAY_CPUS:-}; do
    restart_node "gateway-$((++gateway_count))" "$cpu_list"
  done
  unset AWS_CA_BUNDLE
  source "$cluster_directory/env"
  SERVER_PIDS=$(sed -n 's/.*"pid": \([0-9]*\).*/\1/p' "$cluster_directory/processes.json" | paste -sd,)
}

# A script redefines prepare_cluster_directory to put the nodes' directories elsewhere.
prepare_cluster_directory() { :; }

# build_program PACKAGE OUTPUT_FILE
build_program() {
  CGO_ENABLED=0 go build -C "$(dirname "${BASH_SOURCE[0]}")/.." -o "$2" "$1"
}

# restart_node NAME CPU_LIST. A process sizes its runtime and its limits by the CPUs that it starts on.
restart_node() {
  kill -KILL "$(list_pids name "$1")"
  sleep 0.5
  GOMAXPROCS=$(taskset -c "$2" nproc) taskset -c "$2" "$photostore" dev start --dir "$cluster_directory" "$1" >/dev/null
}

remove_cluster() {
  if [ -e "$cluster_directory/cluster.json" ]; then
    "$photostore" dev stop --dir "$cluster_directory" >/dev/null
  fi
  rm -rf "$cluster_directory"
}

# run_generator [FLAGS OF photostore bench] ends the run after interrupt_seconds, if that is set.
run_generator() {
  timeout --foreground --preserve-status --signal INT "${interrupt_seconds:-0}" \
    taskset -c "$generator_cpus" "${GENERATOR:-$photostore}" bench --server-pids "$SERVER_PIDS" "$@"
}

# preload_objects FLAGS... selects the objects of the following rows.
preload_objects() {
  objects=("$@")
  run_generator "${objects[@]}" --preload-only 2>"$directory/log" || { cat "$directory/log" >&2; return 1; }
}

# list_pids FIELD VALUE prints the process IDs of the nodes with that name or role.
list_pids() {
  jq -r --arg field "$1" --arg value "$2" '.[] | select(.[$field] == $value) | .pid' "$cluster_directory/processes.json"
}

trap 'remove_cluster; rm -rf "$directory"' EXIT
if [ -z "${PHOTOSTORE:-}" ]; then
  build_program ./cmd/photostore "$photostore"
fi

cpus=()
for range in $(taskset -cp $$ | sed 's/.*: //; s/,/ /g'); do
  mapfile -t -O "${#cpus[@]}" cpus < <(seq "${range%-*}" "${range#*-}")
done
server_cpus=${SERVER_CPUS:-$(IFS=,; echo "${cpus[*]:0:(${#cpus[@]} + 1) / 2}")}
generator_cpus=${GENERATOR_CPUS:-$(IFS=,; echo "${cpus[*]:${#cpus[@]} / 2}")}
echo "servers on CPUs $server_cpus, ${GATEWAY_CPUS:+gateways on CPUs $GATEWAY_CPUS, }generator on CPUs $generator_cpus" >&2
