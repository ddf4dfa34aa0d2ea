#!/usr/bin/env bash
# Measures erasure coding on 15 emulated hard disks, with memory caches off and photos of lognormal sizes. It has the
# requirements of bench-hard-disks.sh, and needs curl, rclone and about 15 GB of memory.
#
# Usage: scripts/bench-coding.sh replicated|coded|minio STEP...
#
# The store "coded" transitions the photos after their upload. "minio" is one process of the minio on PATH with the
# code 9+6, which also survives the loss of six disks. The steps run in the given order on the same disks:
#   space      prints the raw bytes for each live byte
#   delete     deletes a quarter of the photos, and prints them again. Run it last, and without uploads before it
#   feed       uniform reads of the photos' renditions, from CLIENTS clients
#   originals  the same for further photos that have only their largest rendition
#   main-job   reads with a Zipf law and 30% of uniform ones, uploads and deletes: from CLIENTS clients, and at RATE
#   zone-loss  destroys a zone and one more disk, reads everything back, and sends the main job at RATE / 2 until the
#              repair has ended. It does not work for minio
#
# Environment, besides that of bench-functions.sh and bench-hard-disks.sh:
#   TOPOLOGY   flags of photostore dev that label the nodes (default: --zones 3)
#   CLIENTS    default: 60
#   RATE       requests/s (default: 800)
#   DURATION   of each measurement (default: 10s)
set -euo pipefail
store=${1:-}
if [[ $store != @(replicated|coded|minio) ]] || (($# < 2)); then
  echo "usage: $0 replicated|coded|minio STEP..." >&2
  exit 2
fi
shift
: "${DISK_COUNT:=15}" "${PHOTOS:=1000}" "${SIZES:=12KB~0.5:60,115KB~0.5:25,310KB~0.5:11,1800KB~0.5:4}"
source "$(dirname "$0")/bench-functions.sh"
source "$(dirname "$0")/bench-disk-functions.sh"

bucket=photostore-bench
feed_objects=(--seed $((RANDOM + 1)) --photos "$photo_count" --renditions --sizes "$sizes")
original_objects=(--seed $((RANDOM + 1)) --photos "$photo_count" --sizes "${sizes##*,}")
main_job=(--mix get:60,put:8,delete:1 --keys zipf:70,uniform:30)
client_count=${CLIENTS:-60}
rate=${RATE:-800}

start_minio() {
  local address=127.0.0.1:${BASE_PORT:-9500}
  export AWS_ENDPOINT_URL=http://$address AWS_ACCESS_KEY_ID=benchmark AWS_SECRET_ACCESS_KEY=benchmark
  MINIO_ROOT_USER=benchmark MINIO_ROOT_PASSWORD=benchmark MINIO_STORAGE_CLASS_STANDARD=EC:6 MINIO_BROWSER=off \
    MINIO_UPDATE=off taskset -c "$server_cpus" minio server --quiet --address "$address" \
    --certs-dir "$directory/certificates" "$disks_directory/disk-{1...$disk_count}" >&2 &
  SERVER_PIDS=$!
  disks_pids=("$SERVER_PIDS" "${disks_pids[@]}")
  curl -sf --noproxy '*' --retry 60 --retry-delay 1 --retry-all-errors "$AWS_ENDPOINT_URL/minio/health/cluster"
}

run_rclone() {
  env -u AWS_CA_BUNDLE rclone --config /dev/null --quiet --s3-env-auth --s3-provider Other \
    --s3-endpoint "$AWS_ENDPOINT_URL" "$@"
}

# wait_for_status JQ_CONDITION
wait_for_status() {
  until "$photostore" status --json | jq -e "$1" >/dev/null; do sleep 0.5; done
}

# store_photos FLAGS... preloads without the disks' delay. The store "coded" gets only these objects in stripes.
store_photos() {
  preload_objects "$@"
  [[ $store == coded ]] || return 0
  local rule='<Status>Enabled</Status><Filter/><Transition><Days>0</Days><StorageClass>STANDARD_IA</StorageClass>'
  local request=(curl -sf --noproxy '*' --aws-sigv4 aws:amz:us-east-1:s3 -H 'x-amz-content-sha256: UNSIGNED-PAYLOAD'
    --user "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" "$AWS_ENDPOINT_URL/$bucket?lifecycle=")
  "${request[@]}" -X PUT -d "<LifecycleConfiguration><Rule>$rule</Transition></Rule></LifecycleConfiguration>"
  "$photostore" cold scan --wait >/dev/null 2>&1
  "${request[@]}" -X DELETE
  wait_for_collection
}

wait_for_collection() {
  [[ $store != minio ]] || return 0
  until "$photostore" fsck --json | jq -e '.pending == 0' >/dev/null; do
    "$photostore" cold scan --wait >/dev/null 2>&1
  done
  sleep 3 # The nodes report their bytes, from which the leader plans moves.
  wait_for_status .settled
  until [[ $(sum_metrics data_unerased_bytes) == *" 0" ]]; do sleep 0.5; done
}

# sum_file_bytes leaves out a data node's reserve and tail file, which have at most 32 MiB on a disk of any size.
sum_file_bytes() {
  du -cs --block-size=1 --exclude=reserve --exclude=tail "$disks_directory"/disk-* | tail -1 | cut -f1
}

print_space() {
  local live_bytes blob_bytes=0
  wait_for_collection
  live_bytes=$(run_rclone size --json ":s3:$bucket" | jq .bytes)
  [[ $store == minio ]] || blob_bytes=$("$photostore" status --json | jq '[.data_nodes[].bytes] | add')
  awk -v live="$live_bytes" -v blobs="$blob_bytes" -v files="$(sum_file_bytes)" -v name="$1" 'BEGIN {
    printf "%s: %.0f MB live; raw bytes for each: %.3f in files%s\n", name, live / 1e6, files / live,
      blobs ? sprintf(", %.3f in blobs", blobs / live) : "" }'
}

delete_quarter() {
  run_rclone lsf -R --files-only ":s3:$bucket" | grep -E '[048c]-[0-9]+\.jpg$' >"$directory/keys"
  run_rclone delete --files-from-raw "$directory/keys" --checkers 32 ":s3:$bucket"
  [[ $store != minio ]] || sleep 10
}

count_decoded_reads() {
  if [[ $store == coded ]]; then sum_metrics 'coded_reads_total.*decoded' | cut -d' ' -f2; else echo 0; fi
}

# measure_load NAME [FLAGS OF photostore bench]
measure_load() {
  local decoded_count
  decoded_count=$(count_decoded_reads)
  measure_on_disks --warmup 2s --duration "${DURATION:-10s}" "${@:2}" >"$directory/line" 2>"$directory/log" ||
    { cat "$directory/log" >&2; return 1; }
  echo "$1: $(<"$directory/line"); $(($(count_decoded_reads) - decoded_count)) decoded"
}

lose_zone_and_disk() {
  local lost_names name started_at
  lost_names=$("$photostore" status --json | jq -r '.data_nodes | sort_by(.zone) | .[0].zone as $zone
    | map(select(.zone == $zone)) + [last] | .[].name')
  "$photostore" background pause >/dev/null
  for name in $lost_names; do
    kill -KILL "$(list_pids name "$name")"
  done
  wait_for_status '[.data_nodes[] | select(.state == "up")] | length <= '$((disk_count - $(wc -w <<<"$lost_names")))
  for name in $lost_names; do
    find "$cluster_directory/$name/" -mindepth 1 -delete
  done
  run_generator "${objects[@]}" --read-back-only 2>&1 | tail -1
  measure_load "degraded feed" --mix get:1 --keys uniform:1 --concurrency "$client_count"
  # shellcheck disable=SC2086 # Each name is an argument.
  "$photostore" dev start --dir "$cluster_directory" $lost_names >/dev/null
  set_slowdown 1
  "$photostore" background resume >/dev/null
  started_at=$SECONDS
  (
    wait_for_status '.safety == "safe" and .stripe_groups.tolerates_zone_and_host != false'
    echo "repair: $(sum_metrics backfill_bytes_total | awk '{ printf "%.0f", $2 / 1e6 }') MB" \
      "in $((SECONDS - started_at)) s" >"$directory/repair"
  ) &
  until [[ -s $directory/repair ]]; do
    measure_load "main job during the repair" "${main_job[@]}" --rate $((rate / 2)) --duration 20s
    set_slowdown 1
  done
  set_slowdown 0
  cat "$directory/repair"
  "$photostore" fsck --deep --json | jq -c '{dangling, under_replicated, corrupt}'
}

trap 'stop_jobs; remove_cluster; unmount_disks; rm -rf "$directory"' EXIT
mount_disks
if [[ $store == minio ]]; then
  start_minio
else
  read -ra topology <<<"${TOPOLOGY:---zones 3}"
  start_cluster --data-nodes "$disk_count" --gc-grace 5s --repair-delay 5s --node-flag gateway:--cache-size=0 \
    "${topology[@]}"
  wait_for_status .recoverable
fi
store_photos "${feed_objects[@]}"
for step in "$@"; do
  objects=("${feed_objects[@]}")
  case $step in
  space) print_space space ;;
  delete)
    delete_quarter
    print_space "after deletes"
    ;;
  feed) measure_load feed --mix get:1 --keys uniform:1 --concurrency "$client_count" ;;
  originals)
    store_photos "${original_objects[@]}"
    measure_load "originals, 1 client" --mix get:1 --keys uniform:1 --concurrency 1 --duration 4s
    measure_load originals --mix get:1 --keys uniform:1 --concurrency "$client_count"
    ;;
  main-job)
    measure_load "main job" "${main_job[@]}" --concurrency "$client_count"
    measure_load "main job at $rate/s" "${main_job[@]}" --rate "$rate"
    ;;
  zone-loss) lose_zone_and_disk ;;
  *)
    echo "the step is '$step'; expected space, delete, feed, originals, main-job or zone-loss" >&2
    exit 2
    ;;
  esac
done
