# An archive of the log

## Problem

Backups were six hours apart. A restore brought back deleted photos without their bytes, revoked keys and old ACLs, and every backup held
all secrets in the clear.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| Source of the log | A Raft learner. It would hold back log truncation, and need a whole index | Any member serves its applied entries after a read barrier, and keeps no state for the reader |
| End of the log | Scanning for the last valid frame. That cannot tell a torn write from a truncated copy | `chain.json` commits the end after each append, for two more syncs. A restart begins a new segment, so nothing is ever repaired |
| A gap and a restore | Separate handling | Both begin a new chain. The log is followed at once, while the chain's first checkpoint is copied |
| Encryption | Copy, verify, then encrypt. Plaintext would reach the backup disk | The age format, to the recovery key and to a key in memory, with which the copy is verified |
| The time of an entry | The follower's clock, which is wrong while it catches up. The gateways' clocks alone, of which one fast one would end the replay hours early | The leader's clock selects the second, and the gateways' clocks the entry in it |
| Where to replay | In the command. That needs a second copy of the index, readable by the node's user | In a second index on the node, which becomes the staged checkpoint by hard links. `--dry-run` runs the same code locally |

## Measurements

A local cluster with default settings on a shared machine of 32 cores, at a load average of about 70, with 16,000 PUTs/s of 1 KiB and encryption on.
The lag is the time from a member's applying an entry until `chain.json` covers it, sampled every 20 ms for 9 s.

| Run | Median | Maximum |
|---|--:|--:|
| No fault | 74 ms | 146 ms |
| No fault | 78 ms | 157 ms |
| One member frozen for 2 s | 87 ms | 538 ms |

The follower used 3.3 s of CPU for 528,709 writes, which is 6 µs each, and 49 MB of memory. The log took 137 bytes for each write.
After all metadata disks were removed, `restore` rebuilt all 528,709 objects in 12 s.

The cost to the main job is below what could be measured. In twelve alternating windows of a closed loop on that machine, a cluster with a follower served
39,600 requests/s on average and one without 39,200, with a standard error of about 3%. Six pairs on 16 cores of a noisy virtual machine gave 97,200
against 99,800, with single pairs from -17% to +42%. The follower's own CPU time is 0.7 µs for each request of that mix.

Separate runs differ by more than the cost, so `scripts/bench-archive.sh` suspends and resumes the follower within one closed loop, in the order off, on, on, off.
CPU time includes the follower's.

| Machine | Runs | Rate without, with | Change and its standard error | Change of CPU time for a request |
|---|--:|--:|--:|--:|
| 16 of 32 cores | 6 | 90,604, 89,867 | -0.9% ± 1.1%; runs from -4.3% to +2.0% | +1.3% ± 1.1% |
| 8 cores with the generator, in windows of 3 s | 3 | 23,742, 23,528 | -0.7% ± 1.5% | +1.8% ± 1.8% |

On the second machine the follower itself took 2.3 to 2.7 µs of the 240 to 260 µs of a request, which is 1%. On the first, the highest lag at 16,000 writes/s was 108 to 116 ms.

## Damage

The first version treated every unreadable record as fatal. One damaged `backup.json` or `chain.json` stopped the follower at its start and stopped the retention,
so deleted keys stayed. The follower now writes a new checkpoint, damaged files expire like the others, and a restore falls back to an earlier checkpoint (38d73ec).
`restore --until` with a time after the end of the log now says so.

That still left `archive.json`. It stopped the follower too, and after a disaster it, or the newest `chain.json`, made an intact log useless. Those records only say
where the archive ends. A restore to the end is therefore still refused, but one to a time that the log passes is not, and the refusal names the last such time (7271397).
The follower writes `archive.json` again and continues its chain, because a new chain could not be restored for the hours that a checkpoint takes.

After a change of `--encrypt-to`, a chain had a checkpoint under the old key and a log under the new one. An operator who had lost the old key had no backup for six hours,
and no alert. A chain now has one key.

## What went wrong

- The first test passed with an empty index, whose checkpoint has no table. With one, every encrypted checkpoint failed its verification:
  the age reader returns `io.EOF` with a read that ends exactly at the end of the file, and Pebble takes that for a failure.
- After `--until`, the usual copy back of newer uploads would repeat a mistaken overwrite. The command therefore prints
  `finish-restore --skip-copy-back` as the next step. That flag is superseded: [the index now records the kind of the restore](restore-copy-back.md).

## Verification and cost

- **Gaps.** The metadata nodes never wait for the archive, and keep 256 MiB of log. The command reads older entries from the segments on the data nodes.
  That also bridges a restore. If those are deleted too, it starts again from a new checkpoint.
- **Damage.** At its start and once a minute, the command verifies the newest checkpoint and the log after it. It reads the files that have changed, and
  the others about once an hour. If one is damaged or missing, it logs the cause, writes a new checkpoint, and records no progress until that is complete.
  It also writes an unreadable `archive.json` again. Damaged files expire once a later checkpoint is older than the retention.
- **A new recovery key.** If `--encrypt-to` changes, the command starts again from a new checkpoint. Keep the former key for one period of retention.

At 16,000 writes a second, the archive was at most 116 ms behind. It lowered the rate of the main job by 0.9% and raised its CPU time for each request by 1.3%,
both with a standard error of 1.1%. These figures are from six runs of `scripts/bench-archive.sh 8 6` on a virtual machine with 32 cores, of which the servers had 16.
They do not include a checkpoint in progress.
