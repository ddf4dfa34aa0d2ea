#!/usr/bin/env bash
# Runs the unit tests, the simulation and the tests of real processes, one stage after another.
# Only the last stage budgets its cores, so the other two would starve its clusters if they ran beside it.
# Usage: [TEST_STAGES="unit simulation clusters"] scripts/test.sh [GO_TEST_FLAG...]
set -euo pipefail
cd "$(dirname "$0")/.."
test_flags=("$@") exclusions=
if [[ " $* " == *" -race "* ]]; then
	exclusions=$(grep --extended-regexp '^[^#]' scripts/race-exclusions.txt | paste --serial --delimiters='|')
	test_flags=("-skip=^($exclusions)\$" "$@")
fi
readonly simulations='test/(simulation|churn)'

# test_packages EXCLUDED PATTERN... tests the packages of the patterns whose directory does not match EXCLUDED.
# On two cores, a package's clusters wait for those of the other packages, which the timeout must cover.
test_packages() {
	go list "${@:2}" | sed --regexp-extended "\#^photostore/($1|$exclusions)\$#d" |
		xargs --no-run-if-empty go test -timeout=40m "${test_flags[@]}"
}

exit_status=0
for stage in ${TEST_STAGES:-unit simulation clusters}; do
	case $stage in
	unit) test_packages "$simulations" ./cmd/... ./internal/... ;;
	simulation) test_packages none ./test/simulation ./test/churn ;;
	clusters) test_packages "$simulations" ./test/... ;;
	*) echo "TEST_STAGES has the unknown stage $stage" >&2 && false ;;
	esac || exit_status=1
done
exit $exit_status
