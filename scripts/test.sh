#!/usr/bin/env bash
# Runs the unit tests, the simulation and the tests of real processes, one stage after another.
# Only the last stage budgets its cores, so the other two would starve its clusters if they ran beside it.
# Usage: scripts/test.sh [GO_TEST_FLAG...]
set -euo pipefail
cd "$(dirname "$0")/.."
exit_status=0
go test "$@" ./cmd/... ./internal/... || exit_status=1
# The simulations run one goroutine at a time, so the race detector would only slow them down.
if [[ " $* " != *" -race "* ]]; then
	go test "$@" ./test/simulation ./test/churn || exit_status=1
fi
# On two cores, a package's clusters wait for those of the other packages.
go list ./test/... | grep --invert-match --extended-regexp '/test/(simulation|churn)$' |
	xargs go test -timeout=40m "$@" || exit_status=1
exit $exit_status
