#!/usr/bin/env bash
# Starts a metadata group with a bulk-loaded index, and measures it alone.
# Arguments go to "metabench run". Environment: OBJECTS, VOTERS, CACHE_SIZE, BASE_PORT.
set -euo pipefail
cd "$(dirname "$0")/.."
objects=${OBJECTS:-1000000}
voters=${VOTERS:-3}
work_directory=$(mktemp -d)
cluster=$work_directory/cluster
photostore=$work_directory/photostore
trap '"$photostore" dev stop --dir "$cluster" >/dev/null; rm -rf "$work_directory"' EXIT

CGO_ENABLED=0 go build -o "$work_directory/" ./cmd/photostore ./test/metabench
"$photostore" dev --dir "$cluster" --detach --base-port "${BASE_PORT:-9000}" --meta-nodes "$voters" --data-nodes 3 --gateways 1 \
  --partitions 65536 --repair-delay 1000h --node-flag "meta:--cache-size=${CACHE_SIZE:-1GiB}" >/dev/null
source "$cluster/env"
# The data nodes store only the recovery log. They have none of the blobs, and must not look for them.
"$photostore" background pause >/dev/null
"$photostore" dev stop --dir "$cluster" >/dev/null
"$work_directory/metabench" fill --objects "$objects" "$cluster"/meta-*/
for name in $(seq -f meta-%g "$voters") data-{1,2,3}; do
  "$photostore" dev start --dir "$cluster" "$name" >/dev/null
done
until "$photostore" status --json 2>/dev/null | jq -e '[.data_nodes[].state] == ["up", "up", "up"]' >/dev/null; do
  sleep 1
done
sleep 2 # The map may still have the data nodes' former incarnations.
"$work_directory/metabench" run --objects "$objects" "$@"
