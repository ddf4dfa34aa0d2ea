# shellcheck shell=bash
# Functions that measure any S3 store on emulated hard disks. Source this file after bench-functions.sh.
# bench-hard-disks.sh lists the environment variables.

source "$(dirname "${BASH_SOURCE[0]}")/bench-disk-scenarios.sh"

disk_count=${DISK_COUNT:-6}
disk_size_mib=${DISK_SIZE_MIB:-8192}
disks_directory=$directory/disks
ssds_directory=$directory/ssds
photo_count=${PHOTOS:-600}
sizes=${SIZES:-8KB-20KB:60,80KB-180KB:25,270KB-430KB:11,1MB-3MB:4}
job_pids=()
disks_pids=()

# mount_devices DIRECTORY [FLAGS OF test/harddisks]
mount_devices() {
  local program=${HARDDISKS:-$directory/harddisks}
  [ -e "$program" ] || build_program ./test/harddisks "$program"
  mkfifo "$1-ready"
  taskset -c "$generator_cpus" setpriv --pdeathsig TERM "$program" "$1" --count $((disk_count + 1)) \
    "${@:2}" >"$1-ready" &
  disks_pids+=($!)
  read -r <"$1-ready"
}

mount_disks() {
  local disk_flags
  read -ra disk_flags <<<"${DISK_FLAGS:-}"
  mount_devices "$disks_directory" --size-mib "$disk_size_mib" ${TRACES:+--trace-directory "$TRACES"} "${disk_flags[@]}"
}

# mount_ssds mounts an SSD for each disk, with room for its cache and for LOG_SIZE_MIB.
mount_ssds() {
  mount_devices "$ssds_directory" --profile ssd \
    --size-mib $(($(compute_flash_bytes) * 5 / 4 / 2 ** 20 + ${LOG_SIZE_MIB:-0} + 400))
  echo 1 | tee "$ssds_directory"/control/*/slowdown >/dev/null
}

unmount_disks() {
  local pid
  for pid in "${disks_pids[@]}"; do
    kill "$pid" && wait "$pid"
  done
}

# prepare_cluster_directory puts the data nodes of a new cluster on the disks.
prepare_cluster_directory() {
  mkdir -p "$cluster_directory/flash" "$cluster_directory/ssd"
  for number in $(seq $((disk_count + 1))); do
    mkdir "$disks_directory/disk-$number/data"
    ln -s "$disks_directory/disk-$number/data" "$cluster_directory/data-$number"
    ln -s "$ssds_directory/disk-$number" "$cluster_directory/flash/data-$number"
    if [ -n "${LOG_SIZE_MIB:-}" ]; then
      mkdir "$ssds_directory/disk-$number/log"
      ln -s "$ssds_directory/disk-$number/log" "$cluster_directory/ssd/data-$number"
    fi
  done
}

# sum_metrics PATTERN prints the sum over all running nodes of each metric whose name matches.
sum_metrics() {
  jq -r '.nodes[] | "url = http://\(.monitor_address)/metrics"' "$cluster_directory/cluster.json" |
    { curl -s --noproxy '*' --max-time 2 --config - || true; } |
    awk -v pattern="$1" '/^photostore_/ && $1 ~ pattern && $1 !~ /_bucket/ { sums[substr($1, 12)] += $2 }
    END { for (name in sums) print name, sums[name] }' | sort
}

# compute_flash_bytes prints FLASH_BYTES, or FLASH_PERCENT of one disk's share of the preloaded replicas.
compute_flash_bytes() {
  echo "${FLASH_BYTES:-$(awk -v bytes=$(($(compute_photo_bytes "$sizes") * photo_count * 3 / disk_count)) \
    -v percent="${FLASH_PERCENT:-0}" 'BEGIN { printf "%.0f", bytes * percent / 100 }')}"
}

# set_slowdown FACTOR [DISK_NUMBER] multiplies the service times of one disk or of all. 0 removes the delay.
set_slowdown() {
  local file
  for file in "$disks_directory"/control/disk-${2:-*}/slowdown; do
    echo "$1" >"$file"
  done
}

# stall_disk DURATION DISK_NUMBER makes the disk complete no request for a duration such as 2s. It returns at once.
stall_disk() {
  echo "$1" >"$disks_directory/control/disk-$2/stall"
}

# A script redefines sample_flash_counters to print further members of a JSON object, each with a comma.
sample_flash_counters() { :; }

sample_counters() {
  while sleep 0.5; do
    echo "{$(sample_flash_counters)" \
      "\"time\": $EPOCHREALTIME, \"disks\": [$(cat "$disks_directory"/control/*/counters | paste -sd,)]}"
  done
}

stop_jobs() {
  kill "${job_pids[@]}" 2>/dev/null || true
  job_pids=()
}

# measure_photo_feed [FLAGS OF photostore bench] preloads without the disks' delay, and measures with it.
measure_photo_feed() {
  preload_objects --seed $((RANDOM + 1)) --photos "$photo_count" --renditions --sizes "$sizes"
  eval "${AFTER_PRELOAD:-}" >&2
  measure_on_disks --mix get:60,put:8,delete:1 --keys newest:2,library:1 --warmup 2s --step-duration 5s \
    --duration 20s "${scenario_flags[@]}" "$@"
}

# measure_on_disks [FLAGS OF photostore bench] sends load for the preloaded objects, with the disks' delay.
measure_on_disks() {
  local report=${REPORT:-$directory/report.json}
  set_slowdown 1
  sample_counters >"$directory/counters" &
  job_pids+=($!)
  eval "${EVENT:-}" >&2 &
  job_pids+=($!)
  TZ=UTC run_generator "${objects[@]}" --skip-preload --json "$@" >"$report"
  stop_jobs
  eval "${AFTERWARDS:-}"
  set_slowdown 0
  jq -r --slurpfile samples "$directory/counters" --argjson disk_count "$disk_count" \
    -f "$(dirname "${BASH_SOURCE[0]}")/bench-disk-report.jq" "$report"
  if [ -n "${TRACES:-}" ]; then
    awk -v start="$(date -d "$(jq -r .result.start "$report")" +%s%6N)" -v disk_bytes=$((disk_size_mib << 20)) \
      -v seconds="$(jq .result.elapsed_seconds "$report")" -v disk_count="$disk_count" \
      -f "$(dirname "${BASH_SOURCE[0]}")/bench-disk-trace.awk" "$TRACES"/*.trace
  fi
}
