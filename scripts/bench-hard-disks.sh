#!/usr/bin/env bash
# Starts a cluster on emulated hard disks with its memory caches off, sends it a photo feed, and prints one line
# with the latencies and the disks' work. It requires root, /dev/fuse, loop devices, mkfs.xfs and jq.
#
# Usage: scripts/bench-hard-disks.sh [FLAGS OF photostore bench]
#
# With --rate N it holds that rate, and without it searches for the highest one. The flags override the script's.
#
# Environment, besides that of bench-functions.sh:
#   SCENARIO       a fixed rate for 40 s, with lognormal sizes and with reads that prefer new photos by a Zipf law:
#                    no-ssd    450 requests/s, with 30% of the reads uniform over the old photos
#                    ssd       1,700 requests/s. Cache and log together have 2% of the bytes stored in mid-run
#                    ssd-cold  1,200 requests/s on those SSDs, with 30% of the reads uniform
#                  A suffix takes 70% of the rate, and adds an event:
#                    +burst    five times the uploads for 10 s. Each log has 1,500 MiB beyond the 2%
#                    +repair   the loss of a disk after 5 s, and its repair from 5 s later
#                  RATE, DURATION_SECONDS, SSD_PERCENT and the variables below change a scenario. With SSDs it needs
#                  50 GB of memory, or 30 GB with PHOTOS=1500 LOG_SIZE_MIB=24. LOG_SIZE_MIB=0 gives the cache all of
#                  the SSD, for a release without a log
#   FEED           replaces a scenario's sizes and keys, and varies its rates from second to second: large-reads,
#                  small-reads or old-photos. bench-disk-scenarios.sh defines them
#   DISK_COUNT     number of data nodes (default: 6). One more disk is mounted, for a node that joins
#   DISK_SIZE_MIB  size of each disk, whose written part is held in memory (default: 8192)
#   DISK_FLAGS     further flags of test/harddisks, such as --profile=reordering or --file-system=ext4
#   HARDDISKS      binary of test/harddisks (default: built from this checkout)
#   PHOTOS         number of preloaded photos, each 2.5 MB in four renditions (default: 600)
#   SIZES          the renditions, with their shares of the reads
#   FLASH_PERCENT  size of the flash caches, in percent of the preloaded replicas. Each lies on an emulated SSD,
#                  which ssds_directory/control controls
#   FLASH_BYTES    size of each flash cache, in place of FLASH_PERCENT
#   LOG_SIZE_MIB   size of each node's log directory, on the same SSD (default: none)
#   BEFORE         shell commands that run before the preload
#   AFTER_PRELOAD  shell commands that run after it, while the disks still have no delay
#   EVENT          shell commands that run beside the load, such as 'sleep 10; set_slowdown 10 3' or
#                  'sleep 10; kill -KILL $(list_pids name data-3)'
#   AFTERWARDS     shell commands that run after the load, such as '$photostore status' or 'sum_metrics backfill'
#   TRACES         directory that receives the disks' traces. The script then also prints where their time went
#   REPORT         file that receives the output of photostore bench --json
set -euo pipefail
source "$(dirname "$0")/bench-functions.sh"
source "$(dirname "$0")/bench-disk-functions.sh"

# The servers' binary may be older than the workload.
if [ -n "${PHOTOSTORE:-}" ] && [ -z "${GENERATOR:-}" ]; then
  GENERATOR=$directory/generator
  build_program ./cmd/photostore "$GENERATOR"
fi

sample_flash_counters() {
  if ((flash_bytes > 0)); then
    sum_metrics _flash_ | awk '{ printf "\"%s\": %s, ", $1, $2 }'
  fi
}

trap 'stop_jobs; remove_cluster; unmount_disks; rm -rf "$directory"' EXIT
mount_disks
flash_bytes=$(compute_flash_bytes)
flash_flags=(${LOG_SIZE_MIB:+--log-size "$LOG_SIZE_MIB"MiB})
if ((flash_bytes > 0)); then
  flash_flags+=(--flash-size "$flash_bytes")
fi
if ((${#flash_flags[@]} > 0)); then
  mount_ssds
fi
start_cluster --data-nodes "$disk_count" --gc-grace 5s --repair-delay 5s --node-flag gateway:--cache-size=0 \
  "${flash_flags[@]}"
eval "${BEFORE:-}"
measure_photo_feed "$@"
