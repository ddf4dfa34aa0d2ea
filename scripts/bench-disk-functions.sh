# shellcheck shell=bash
# Functions that measure any S3 store on emulated hard disks. Source this file after bench-functions.sh.
# bench-hard-disks.sh lists the environment variables.

disk_count=${DISK_COUNT:-6}
disks_directory=$directory/disks
job_pids=()

mount_disks() {
  local program=${HARDDISKS:-$directory/harddisks} disk_flags
  [ -n "${HARDDISKS:-}" ] || build_program ./test/harddisks "$program"
  read -ra disk_flags <<<"${DISK_FLAGS:-}"
  mkfifo "$directory/disks-ready"
  taskset -c "$generator_cpus" setpriv --pdeathsig TERM "$program" "$disks_directory" --count $((disk_count + 1)) \
    --size-mib "${DISK_SIZE_MIB:-4096}" "${disk_flags[@]}" >"$directory/disks-ready" &
  disks_pid=$!
  read -r <"$directory/disks-ready"
}

unmount_disks() {
  if [ -n "${disks_pid:-}" ] && kill "$disks_pid"; then
    wait "$disks_pid"
  fi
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

sample_counters() {
  while sleep 0.2; do
    echo "{\"time\": $EPOCHREALTIME, \"disks\": [$(cat "$disks_directory"/control/*/counters | paste -sd,)]}"
  done
}

stop_jobs() {
  kill "${job_pids[@]}" 2>/dev/null || true
  job_pids=()
}

# measure_photo_feed [FLAGS OF photostore bench] preloads without the disks' delay, and measures with it.
measure_photo_feed() {
  local report=${REPORT:-$directory/report.json}
  preload_objects --seed $((RANDOM + 1)) --photos "${PHOTOS:-600}" --renditions \
    --sizes "${SIZES:-8KB-20KB:60,80KB-180KB:25,270KB-430KB:11,1MB-3MB:4}"
  set_slowdown 1
  sample_counters >"$directory/counters" &
  job_pids+=($!)
  eval "${EVENT:-}" >&2 &
  job_pids+=($!)
  TZ=UTC run_generator "${objects[@]}" --skip-preload --mix get:60,put:8,delete:1 --keys newest:2,library:1 \
    --warmup 2s --step-duration 5s --duration 20s --json "$@" >"$report"
  stop_jobs
  eval "${AFTERWARDS:-}"
  set_slowdown 0
  jq -r --slurpfile samples "$directory/counters" --argjson disk_count "$disk_count" \
    -f "$(dirname "${BASH_SOURCE[0]}")/bench-disk-report.jq" "$report"
}
