#!/usr/bin/env bash
# Builds a release archive with a static binary, the systemd units, the manual and the journal that the
# manual links to, and prints its path.
#
# Usage: scripts/build-release.sh [OUTPUT_DIRECTORY]   (default: dist; GOARCH selects the architecture)
set -euo pipefail
output_directory=$(realpath -m "${1:-dist}")
cd "$(dirname "$0")/.."

release=$(sed -n 's/^\tRelease = "\(.*\)"$/\1/p' internal/cluster/model/format.go)
name=photostore-$release-linux-$(go env GOARCH)
staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT

CGO_ENABLED=0 GOOS=linux go build -trimpath -o "$staging_directory/$name/photostore" ./cmd/photostore
cp -r README.md CHANGELOG.md LICENSE docs journal deploy "$staging_directory/$name"
mkdir -p "$output_directory"
tar -C "$staging_directory" --sort=name --owner=0 --group=0 -czf "$output_directory/$name.tar.gz" "$name"
(cd "$output_directory" && sha256sum "$name.tar.gz" >"$name.tar.gz.sha256")
echo "$output_directory/$name.tar.gz"
