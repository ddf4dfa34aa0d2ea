#!/usr/bin/env bash
# Measures the background work of erasure coding on 15 emulated hard disks in three zones, beside a photo feed. It
# prints the duration of one event, and then the line of bench-hard-disks.sh, whose environment and flags apply.
# It also requires the AWS CLI.
#
# Usage: scripts/bench-encoding.sh EVENT [FLAGS OF photostore bench]
#
# EVENT is one of:
#   none          all photos keep their replicas
#   encode        the preloaded photos enter stripes
#   coded         they are in stripes before the load starts, as for the following two
#   repair-disk   one data node is killed, and its fragments are reconstructed
#   repair-zone   so are those of a zone and one more data node
#   repair-copies one data node is killed while all photos have replicas
set -euo pipefail

# queue_photos puts the objects that exist now into the coding queue, and keeps the encoders paused.
queue_photos() {
  "$photostore" background pause >/dev/null
  aws s3api put-bucket-lifecycle-configuration --bucket photostore-bench --lifecycle-configuration \
    '{"Rules":[{"Status":"Enabled","Filter":{},"Transitions":[{"Days":0,"StorageClass":"STANDARD_IA"}]}]}' >/dev/null
  "$photostore" cold scan >/dev/null
  sleep 5 # The scan takes less.
  aws s3api delete-bucket-lifecycle --bucket photostore-bench
}

encode_photos() {
  "$photostore" background resume >/dev/null
  start_time=$EPOCHREALTIME
  setpriv --pdeathsig TERM "$photostore" cold scan --wait &>/dev/null # The load may end first.
  report_rate encoded_bytes_total
}

# repair_nodes NAME... returns when every partition and slot is confirmed on the other nodes.
repair_nodes() {
  for name; do kill -KILL "$(list_pids name "$name")"; done
  until "$photostore" status --json | jq -e '.movement.running_vnodes > 0' >/dev/null; do sleep 0.1; done
  start_time=$EPOCHREALTIME
  until "$photostore" status --json | jq -e '.movement.running_vnodes + .movement.planned_vnodes == 0' >/dev/null; do
    sleep 0.2
  done
  report_rate backfill_bytes_total
}

# report_rate METRIC prints the metric's sum, and its rate since start_time.
report_rate() {
  sum_metrics "^photostore_$1" | awk -v start="$start_time" -v end="$EPOCHREALTIME" \
    '{ printf "%s: %.0f MB in %.1f s, %.0f MB/s\n", $1, $2 / 1e6, end - start, $2 / 1e6 / (end - start) }'
}

export -f queue_photos encode_photos repair_nodes report_rate
export DISK_COUNT=15 DEV_FLAGS="--zones 3 ${DEV_FLAGS:-}" SCENARIO=${SCENARIO:-no-ssd}
code_photos='queue_photos; encode_photos >/dev/null; sleep 5'
case ${1:-} in
none) ;;
encode) export AFTER_PRELOAD=queue_photos EVENT='sleep 10; encode_photos' ;;
coded) export AFTER_PRELOAD=$code_photos ;;
repair-disk) export AFTER_PRELOAD=$code_photos EVENT='sleep 5; repair_nodes data-3' ;;
repair-zone) export AFTER_PRELOAD=$code_photos EVENT='sleep 5; repair_nodes data-{3,6,9,12,15,1}' ;;
repair-copies) export EVENT='sleep 5; repair_nodes data-3' ;;
*)
  echo "the event is '${1:-}'; expected none, encode, coded, repair-disk, repair-zone or repair-copies" >&2
  exit 2
  ;;
esac
exec "$(dirname "$0")/bench-hard-disks.sh" "${@:2}"
