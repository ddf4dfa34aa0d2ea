# Divides the time of emulated XFS disks among kinds of requests, from the traces of test/harddisks.
# Variables: start (Unix time in microseconds), seconds, disk_count and disk_bytes.
#
# A run is a series of reads or of writes that needs no seek between them.

function classify_run() {
  # mkfs.xfs puts a journal of 64 MiB into the middle of a disk of up to 128 GiB.
  if (operation == "write" && run_start >= disk_bytes / 2 && run_end <= disk_bytes / 2 + 2 ^ 26 + 2 ^ 15) return "journal"
  if (run_bytes < 2 ^ 16) return operation " below 64 KiB"
  return operation (run_bytes < 2 ^ 19 ? " of 64 to 512 KiB" : " over 512 KiB")
}

function add_sample(kind, byte_count, microseconds) {
  counts[kind]++
  bytes[kind] += byte_count
  times[kind] += microseconds
  busy_time += microseconds
}

function finish_run() {
  if (run_bytes) add_sample(classify_run(), run_bytes, run_time)
  run_bytes = run_time = 0
}

$1 < start || $1 > start + seconds * 1e6 { next }
$2 == "flush" { add_sample("flush", 0, $5); next }
{
  if ($2 != operation || $3 < run_end || $3 > run_end + 2 ^ 16) {
    finish_run()
    operation = $2
    run_start = $3
  }
  run_end = $3 + $4
  run_bytes += $4
  run_time += $5
}
END {
  finish_run()
  disk_seconds = seconds * disk_count
  for (kind in counts) {
    printf "%-24s %5.1f%% of the time, %5.1f a second, %5.1f MB/s\n", kind, times[kind] / disk_seconds / 1e4,
      counts[kind] / disk_seconds, bytes[kind] / disk_seconds / 1e6 | "sort"
  }
  close("sort")
  printf "%-24s %5.1f%% of the time\n", "idle", 100 - busy_time / disk_seconds / 1e4
}
