#!/usr/bin/env bash
# Runs test/faults with every kind of fault, once for each seed, and prints the totals.
# Usage: [FAULT_TESTS="TEST..."] scripts/run-faults.sh OUTPUT_DIRECTORY FIRST_SEED LAST_SEED [TEST_FLAG...]
# It needs unshare, nsenter, ip and strace, and user namespaces or root.
# A power loss drops unsynced writes only for root, with loop devices and mkfs.xfs.
set -euo pipefail
if (($# < 3)); then
	echo "usage: $0 OUTPUT_DIRECTORY FIRST_SEED LAST_SEED [TEST_FLAG...]" >&2
	exit 2
fi
output_directory=$(realpath -m "$1") first_seed=$2 last_seed=$3
shift 3
cd "$(dirname "$0")/.."
# The new network namespace cannot download modules.
go mod download
test_flags=("$@")
unshare_command='unshare --map-root-user --net --mount' can_lose_power=false
if [[ -w /dev/loop-control ]] && ((EUID == 0)); then
	unshare_command='unshare --net --mount' can_lose_power=true
else
	echo "without root and loop devices, a power loss keeps the unsynced writes"
fi

# run_test SEED TEST runs the test in namespaces of its own.
run_test() {
	local seed=$1 test=$2 evidence_directory=$output_directory/$1/$2
	local loses_power=false
	[[ $test != TestHistoryUnderDisasters && $test != *Coding* && $test != *Library* && $test != *LogDirectory* ]] || loses_power=$can_lose_power
	mkdir -p "$evidence_directory"
	if ! go test ./test/faults -run="$test" -count=1 -v -timeout=1h -exec="$unshare_command" \
		-args -namespaces -seed="$seed" -episodes=20 -groups=16 -max-archive-lag=1s -evidence="$evidence_directory" \
		-power-loss=$loses_power "${test_flags[@]}" >"$evidence_directory/test.log" 2>&1; then
		echo "seed $seed of $test FAILED: see $evidence_directory"
		return 1
	fi
	if grep --quiet 'no tests to run' "$evidence_directory/test.log"; then
		echo "$test matches no test of test/faults" >&2
		return 1
	fi
	echo "seed $seed of $test passed"
}

all_tests=(TestHistoryUnder{Disasters,Faults,LogDirectoryFaults,LogDirectoryBacklog,SharedLogDirectoryFaults}
	TestHistoryUnder{ZoneFaults,Confirmation,Coding}
	TestLibrary{UnderFaults,Rewinds,LastResort} Test{Recovery,UnrecordedOperations}UnderFaults TestPartialFaults
	TestHistoryUnderFullLogDirectoryTails)
# Each test gets about five cores.
max_running_count=$((($(nproc) + 4) / 5)) pids=() exit_status=0
for seed in $(seq "$first_seed" "$last_seed"); do
	for test in ${FAULT_TESTS:-${all_tests[*]}}; do
		run_test "$seed" "$test" &
		pids+=($!)
		if ((${#pids[@]} == max_running_count)); then
			wait "${pids[0]}" || exit_status=1
			pids=("${pids[@]:1}")
		fi
	done
done
for pid in "${pids[@]}"; do
	wait "$pid" || exit_status=1
done
cat "$output_directory"/*/*/test.log | { grep -oE ' (faults|checked|indeterminate|wrong_groups|restores|checksums|lost_caches|large_puts|undos|erasures|mirrored)=[0-9]+' || true; } |
	awk -F= '{ totals[$1] += $2 } END { for (name in totals) printf "%s=%d", name, totals[name]; print "" }'
exit $exit_status
