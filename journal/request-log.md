# A request log that no request waits for

## Problem

Nobody could tell who had deleted a photo. A log of every mutation has to be on by default, at 8,000 writes a second, and its
destination is a disk or a pipe that can stall.

## Options

| Option | Result |
|---|---|
| Log through the node's logger | One system call for each line, under one mutex. A full pipe stops every write. Not built |
| Store the record in the index | Durable and ordered, but it adds to every Raft entry and needs its own expiry. Not built |
| Refuse writes while the log is stalled | A full log disk becomes an outage. Not built |
| A bounded buffer that drops, counts and marks the gap | Chosen. A line costs 1.6 to 1.7 µs (`BenchmarkAddLine`, three runs), or 1.3% of one core at 8,000 a second |

The price is that a killed gateway loses the lines of about its last 10 ms. "log opened" without a preceding "log closed" shows that.

## Details that were not obvious

- Unsigned requests are free to send, so they could fill the buffer and displace the line that matters. They and the reads may use only half of it.
- systemd's journal drops a service's lines beyond 10,000 in 30 s by default, which would take the gateway's error messages too.
  The shipped unit therefore writes to a file.
- Standard output and standard error often share a pipe. Writes end at a line and stay within `PIPE_BUF`, so the two logs do not interleave.
- The line of a failed signature has no `access_key`. Otherwise anyone could put another's key beside a delete.

## Further cases and limits

- If they apply, a line also has `session`, `version`, `copy_source`, `acl`, `lock`, `error` and `forwarded_for`, which is the client that the gateway's `--trusted-proxy` names. A gateway without that list logs the header as `unverified_forwarded_for`. The `effect` of a delete is `marker_added`, `marker_removed`, `none`, or the permanent `version_destroyed` or `null_version_replaced`.
  The keys that a DeleteObjects refused share one line, with their `key_count`.
- No request waits for the log, so it can be incomplete. If its destination stalls, the gateway buffers 16 MiB and then drops lines, which fires `PhotostoreRequestLogDropsLines`.
  A killed gateway loses about 10 ms of lines, and its log then lacks the line `log closed`. Lifecycle expiry and requests that are refused unread are not logged.
