#!/usr/bin/env bash
# Floods one gateway from one access key, beside a feed of another key, and prints a line for each flood.
#
# Usage: scripts/bench-fairness.sh [KIND:CLIENTS...]
#
# The kinds are those of test/flood. The objects of copy, put, get and anonymous have 8 MiB, and a forged request
# names the feed's access key. Environment, besides that of bench-functions.sh, whose GENERATOR_CPUS must be
# separated by commas:
#   FLOOD          binary of test/flood (default: built from this checkout)
#   FEED_RATE      requests a second of the feed (default: 1000)
#   FEED_SECONDS   length of the feed, in whose first second the flood begins (default: 8)
#   ALONE_SECONDS  length of a further run of each flood without the feed (default: 0)
set -euo pipefail
source "$(dirname "$0")/bench-functions.sh"
flood=${FLOOD:-$directory/flood}
if [ -z "${FLOOD:-}" ]; then
  build_program ./test/flood "$flood"
fi
feed_seconds=${FEED_SECONDS:-8}
# The feed's generator has the first of GENERATOR_CPUS to itself, so that it measures only the servers.
flood_cpus=${generator_cpus#*,}
generator_cpus=${generator_cpus%%,*}
if [ $# -eq 0 ]; then
  set -- delete:16 delete:256 list:256 list:1024 copy:256 put:256 get:256 anonymous:256 get-small:1024 forged:1024
fi

# run_flood KIND CLIENTS SECONDS
run_flood() {
  local key_id=$flood_key_id
  if [ "$1" = forged ]; then
    key_id=$AWS_ACCESS_KEY_ID
  fi
  AWS_ACCESS_KEY_ID=$key_id AWS_SECRET_ACCESS_KEY=$flood_secret \
    taskset -c "$flood_cpus" "$flood" "$1" "$2" --duration "$3s"
}

for flood_name in "$@"; do
  start_cluster --gateways 1 --gc-grace 5s
  read -r flood_key_id flood_secret < <(
    "$photostore" key create flood --owner flood --json | jq -r '"\(.access_key_id) \(.secret_access_key)"')
  run_flood prepare 1 0
  preload_objects --bucket feed --photos 2000 --seed 1 --sizes 4KiB-32KiB
  # The generator's exit status reports the refusals, which this script prints.
  run_generator "${objects[@]}" --skip-preload --rate "${FEED_RATE:-1000}" --duration "${feed_seconds}s" --warmup 0s \
    --json >"$directory/feed.json" 2>"$directory/log" || true &
  sleep 0.5
  result=$(run_flood "${flood_name%:*}" "${flood_name#*:}" "$feed_seconds")
  wait
  if [ "${ALONE_SECONDS:-0}" -gt 0 ]; then
    sleep 1
    result+="alone $(run_flood "${flood_name%:*}" "${flood_name#*:}" "$ALONE_SECONDS")"
  fi
  jq -r --arg name "$flood_name" --arg result "$result" '.summary | "\($name) feed p99 " +
    "GET \(.operations.get.p99_ms | round) PUT \(.operations.put.p99_ms | round) ms, " +
    "errors \(.failed + .refused + .wrong); flood \($result)"' "$directory/feed.json"
done
