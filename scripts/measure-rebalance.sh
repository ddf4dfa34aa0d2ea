#!/usr/bin/env bash
# Grows a local cluster under load, and prints as JSON what the rebalance cost.
# Exits with status 1 if a limit in the last step is exceeded. Needs jq.
#
# Usage: scripts/measure-rebalance.sh PHOTOSTORE_BINARY NEW_DIRECTORY
# Settings are the environment variables below. Keep DURATION near the reported move_seconds.
set -euo pipefail

binary=${1:?usage: $0 PHOTOSTORE_BINARY NEW_DIRECTORY}
directory=${2:?usage: $0 PHOTOSTORE_BINARY NEW_DIRECTORY}
: "${INITIAL_NODES:=30}" "${ADDED_NODES:=3}" "${REPLICAS_PER_NODE:=20000}" "${SIZES:=1KiB-4KiB}"
: "${RATE:=5000}" "${DURATION:=8s}" "${AUDIT_DELAY_SECONDS:=2}" "${BASE_PORT:=9000}"

mkdir "$directory"
binary=$(realpath "$binary") directory=$(realpath "$directory")
trap '"$binary" dev stop --dir "$directory/cluster" >&2' EXIT
# Without the gateways' cache, every GET reads from a data node.
"$binary" dev --dir "$directory/cluster" --detach --data-nodes "$INITIAL_NODES" --base-port "$BASE_PORT" \
	--gc-grace 16s --node-flag gateway:--cache-size=0 >/dev/null
# shellcheck source=/dev/null
. "$directory/cluster/env"

run_bench() {
	"$binary" bench --seed 1 --photos $((REPLICAS_PER_NODE * (INITIAL_NODES + ADDED_NODES) / 3)) --sizes "$SIZES" "$@"
}

# A run that misses a latency limit still prints its figures, which the last step judges.
run_load() {
	run_bench --skip-preload --rate "$RATE" --duration "$DURATION" --json >"$directory/$1.json" || true
}

is_settled() {
	"$binary" status --json | jq -e ".settled and (.data_nodes | length) == $INITIAL_NODES + $ADDED_NODES" >/dev/null
}

# fsck counts the copies that the disks really hold. It exits with status 1 on any finding.
audit_disks() {
	"$binary" fsck --json | tee -a "$directory/audits.json" || true
}

run_bench --preload-only >&2
run_load rest

run_load move &
load_pid=$!
start_seconds=$SECONDS
"$binary" dev add --dir "$directory/cluster" --data-nodes "$ADDED_NODES" >&2
until is_settled; do
	audit_disks >/dev/null
	sleep "$AUDIT_DELAY_SECONDS"
done
move_seconds=$((SECONDS - start_seconds))
wait "$load_pid"

# The former owners delete their copies once those are older than the grace period.
for _ in {1..60}; do
	audit_disks | jq -e '.copies == 3 * .objects' >/dev/null && break
	sleep 1
done
sleep 1
"$binary" status --json >"$directory/status.json"

cd "$directory"
jq -n --slurpfile status status.json --slurpfile rest rest.json --slurpfile move move.json --slurpfile audits audits.json \
	--argjson move_seconds "$move_seconds" '
	[$status[0].data_nodes[].bytes] as $bytes
	| {
		copied_percent: (100 * $status[0].copied_bytes / ($bytes | add)),
		fullest_to_mean: (($bytes | max) * ($bytes | length) / ($bytes | add)),
		fewest_replicas_on_a_node: ([$status[0].data_nodes[].blobs] | min),
		move_seconds: $move_seconds,
		get_p99_ms_at_rest: $rest[0].summary.operations.get.p99_ms,
		get_p99_ms_moving: $move[0].summary.operations.get.p99_ms,
		worst_second_get_p99_ms_at_rest: $rest[0].summary.operations.get.worst_second_p99_ms,
		worst_second_get_p99_ms_moving: $move[0].summary.operations.get.worst_second_p99_ms,
		unsuccessful_requests: ([$rest[0], $move[0] | .summary | .failed + .refused + .dropped + .wrong] | add),
		audit_count: ($audits | length),
		objects_below_n_copies: ([$audits[] | .under_replicated + .dangling] | max)
	}' | tee result.json
jq -e '.copied_percent <= 10 and .fullest_to_mean <= 1.04 and .get_p99_ms_moving <= 1.5 * .get_p99_ms_at_rest
	and .unsuccessful_requests == 0 and .objects_below_n_copies == 0' result.json >/dev/null
