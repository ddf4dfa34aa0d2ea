#!/usr/bin/env bash
# The quick check for daily work: the linters, the unit tests, the simulation and the main tests of real processes.
# Usage: scripts/check.sh
# It needs golangci-lint on PATH. .ci/run installs that, and runs every check.
set -euo pipefail
cd "$(dirname "$0")/.."
golangci-lint run ./... &
lint_pid=$!
exit_status=0
go test ./cmd/... ./internal/... ./test/simulation || exit_status=1
go test ./test ./test/mainjob ./test/roundtrips ./test/plantedbugs || exit_status=1
go test ./test/s3api ./test/restore ./test/faults \
	-run '^Test(API|HistoryUnderFaults|HistoryStaysLinearizableThroughRestores|RestoreNeedsNoBackup.*)$' || exit_status=1
wait "$lint_pid" || exit_status=1
exit $exit_status
