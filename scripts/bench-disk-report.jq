# Summarizes the output of photostore bench --json, with the $samples of the disks' counters in its measured part.
def round_tenths: . * 10 | round / 10;

(.result.start | (.[:19] + "Z" | fromdate) + ("0" + .[19:-1] | tonumber)) as $start
| ($start + .result.elapsed_seconds) as $finish
| [$samples[] | select(.time >= $start and .time <= $finish)] as $window
| def list_rates($counter):
    [$window[0, -1].disks | map(.[$counter])] | transpose | map((.[1] - .[0]) / ($window[-1].time - $window[0].time));
  def count($counter): $window[-1][$counter] - $window[0][$counter];
  .summary as $summary
| $summary.operations as $operations
| (($operations.put.succeeded // 0) / .result.elapsed_seconds) as $put_rate
| (($operations.get.succeeded // 0) / .result.elapsed_seconds * count("time")) as $get_count
| (.result.errors[:2][]? | "failure \(.)"),
  "\($summary.throughput | round) requests/s \(if $summary.passed then "within" else "over" end) the limits, "
  + "\($summary.failed) failed; p50/p99 ms: "
  + ([$operations | to_entries[] | "\(.key) \(.value.p50_ms | round)/\(.value.p99_ms | round)"] | join(", "))
  + "; disks \(list_rates("busy_ns") | add / $disk_count / 1e7 | round)% busy "
  + "(max \(list_rates("busy_ns") | max / 1e7 | round)%), "
  + "\(list_rates("seeks") | add / $summary.throughput * 100 | round / 100) seeks/request, "
  + (if $put_rate > 0 then "\(list_rates("flushes") | add / $put_rate | round_tenths) flushes/PUT, " else "" end)
  + "MB/s a disk: \(list_rates("read_bytes") | add / $disk_count / 1e6 | round_tenths) read, "
  + "\(list_rates("written_bytes") | add / $disk_count / 1e6 | round_tenths) written"
  # The counters of a node that has stopped are missing from the last sample.
  + (if ($window[0].flash_size_bytes // 0) > 0 and count("flash_size_bytes") == 0 and $get_count > 0 then
      "; flash: \(100 * count("flash_hits_total") / $get_count | round)% of the GETs, "
      + "written over \(count("flash_written_bytes_total") / $window[0].flash_size_bytes | round_tenths) times"
    else "" end),
  (.highest_rate // empty | "highest rate: \(.) requests/s")
