#!/usr/bin/env bash
# Runs the unit tests, the simulation and the tests of real processes, one stage after another.
# Only the last stage budgets its cores, so the other two would starve its clusters if they ran beside it.
# Usage: [TEST_STAGES="unit simulation clusters"] scripts/test.sh [GO_TEST_FLAG...]
set -euo pipefail
cd "$(dirname "$0")/.."
exit_status=0
for stage in ${TEST_STAGES:-unit simulation clusters}; do
	case $stage in
	unit) go test "$@" ./cmd/... ./internal/... ;;
	# The simulations run one goroutine at a time, so the race detector would only slow them down.
	simulation) [[ " $* " == *" -race "* ]] || go test "$@" ./test/simulation ./test/churn ;;
	# On two cores, a package's clusters wait for those of the other packages.
	clusters) go list ./test/... | grep --invert-match --extended-regexp '/test/(simulation|churn)$' | xargs go test -timeout=40m "$@" ;;
	*) echo "TEST_STAGES has the unknown stage $stage" >&2 && false ;;
	esac || exit_status=1
done
exit $exit_status
