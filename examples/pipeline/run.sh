#!/usr/bin/env bash
# Runs the example against a new local cluster and nginx, and removes both at the end. It needs Go and nginx.
# Usage: [BASE_PORT=9400] [PHOTOSTORE=BINARY] examples/pipeline/run.sh
set -euo pipefail
cd "$(dirname "$0")/../.."
PATH=$PATH:/usr/sbin
hash go nginx
readonly base_port=${BASE_PORT:-9400}
readonly cache_address=127.0.0.1:$base_port worker_address=127.0.0.1:$((base_port + 1))
directory=$(mktemp --directory)
readonly directory photostore=${PHOTOSTORE:-$directory/photostore}

clean_up() {
	jobs -pr | xargs --no-run-if-empty kill || true
	wait
	[[ ! -d $directory/cluster ]] || "$photostore" dev stop --dir "$directory/cluster" >/dev/null
	rm -rf "$directory"
}
trap clean_up EXIT

[[ -n ${PHOTOSTORE:-} ]] || go build -buildvcs=false -o "$photostore" ./cmd/photostore
go build -buildvcs=false -o "$directory/pipeline" ./examples/pipeline

# The operator starts a cluster, and creates two access keys and the destination of the events.
"$photostore" dev --detach --dir "$directory/cluster" --base-port $((base_port + 2)) \
	--meta-nodes 1 --data-nodes 3 --gateways 1 --node-flag gateway:--drain-delay=0s >/dev/null
. "$directory/cluster/env"
BACKEND_KEY=$("$photostore" key create backend --read photos --write photos --prefix users/ --json)
WORKER_KEY=$("$photostore" key create worker --read photos --write photos --json)
DESTINATION=$("$photostore" notify add renditions --webhook "http://$worker_address/events" --json)
export BACKEND_KEY WORKER_KEY DESTINATION AWS_EC2_METADATA_DISABLED=true

# The shipped cache gets local addresses, no TLS, and an expiry of 2 s, so that the example need not wait a minute.
sed -e "s|listen 443 ssl|listen $cache_address|; /ssl_certificate/d; s|/var/cache/photostore-nginx|cache|" \
	-e "s|192.0.2.1:9000|${AWS_ENDPOINT_URL#http://}|; /192.0.2.2:9000/d; s|valid 200 50s|valid 200 2s|" \
	deploy/nginx/photostore-cache.conf >"$directory/photostore-cache.conf"
cp examples/pipeline/nginx.conf "$directory/"
nginx -e stderr -p "$directory" -c nginx.conf &

"$directory/pipeline" -worker-listen "$worker_address" -cache-url "http://$cache_address" -cache-expiry 4s &
wait $! # Unlike a foreground command, this lets a signal end the script at once.
