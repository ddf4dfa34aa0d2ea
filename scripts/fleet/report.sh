#!/usr/bin/env bash
# Merges the generators' results of one load, prints a Markdown table with a row for each event, and
# plots the latency of each second. Needs jq and gnuplot.
#
# Usage: report.sh EVENTS STATUS PLOT RESULT...
#
#   EVENTS  a line "UNIX_SECONDS DESCRIPTION" for each event, in order. An event lasts until the next
#   STATUS  the status.jsonl that "host.sh record-status" wrote
#   PLOT    the SVG file to write
#   RESULT  the NAME.json that "host.sh load" wrote on each generator
#
# Environment: PHOTOSTORE is the binary (default: photostore).
set -euo pipefail

if (($# < 4)); then
  echo "usage: $0 EVENTS STATUS PLOT RESULT..." >&2
  exit 2
fi
readonly events=$1 status=$2 plot=$3
shift 3
: "${PHOTOSTORE:=photostore}"
directory=$(mktemp -d)
trap 'rm -r "$directory"' EXIT

"$PHOTOSTORE" bench merge --json "$@" >"$directory/merged.json"
start=$(date +%s -d "$(jq -r .result.start "$directory/merged.json")")
second_count=$(jq '.summary.series | length' "$directory/merged.json")

# Each line of intervals.tsv has an event's first second, the next event's, and the description.
jq -Rnr --argjson start "$start" --argjson count "$second_count" '
  [{second: 0, text: "No event"}]
  + [inputs | capture("^(?<time>[0-9.]+) (?<text>.+)") | {second: (.time | tonumber - $start | floor), text}
     | select(.second > 0 and .second < $count)]
  | . as $events | keys[] | [$events[.].second, $events[. + 1].second // $count, $events[.].text] | @tsv
' "$events" >"$directory/intervals.tsv"

echo "| Event | Requests | Failed | Wrong | Seconds over a limit | Worst second's p99, GET / PUT | p99.9, GET / PUT | Below N copies until | Moving until |"
echo "|---|--:|--:|--:|--:|--:|--:|--:|--:|"
while IFS=$'\t' read -r first end description; do
  "$PHOTOSTORE" bench merge --json --from-second "$first" --to-second "$end" "$directory/merged.json" |
    jq -r --arg description "$description" --argjson from $((start + first)) --argjson to $((start + end)) --slurpfile status "$status" '
      def format_latencies(field): "\(.operations.get | field | round) / \(.operations.put | field | round) ms";
      # The time from the event to the first sample after the last one that matches.
      def format_end(condition):
        (first($status | reverse[] | select(.time >= $from and .time < $to and condition)) // null) as $last
        | if $last then (first($status[] | select(.time > $last.time)) // null) as $next
          | if $next and ($next | condition | not) then "\($next.time - $from | round) s" else "the next event" end
          else "" end;
      .summary | [
        $description, .succeeded + .failed, .failed, .wrong, "\(.seconds_over_limit) of \($to - $from)",
        format_latencies(.worst_second_p99_ms), format_latencies(.p999_ms),
        format_end(.by_copy_count[:-1] | add > 0), format_end(.settled | not)
      ] | "| " + (map(tostring) | join(" | ")) + " |"'
done <"$directory/intervals.tsv"

jq -r '.summary.series | to_entries[] | [.key, (.value | .get.p50_ms, .get.p99_ms, .put.p99_ms)] | @tsv' \
  "$directory/merged.json" >"$directory/series.tsv"
(cd "$directory" && gnuplot) <"$(dirname "$0")/latency.gnuplot" >"$plot"
