# What "can restore" rests on

## Problem

The status derived "the data nodes can restore the exact index" from flags that each known accident had to set, and an election cleared them. Three accidents set none:
[skipped entries](bugs/new-leader-skips-entries.md), [rolled-back tail files](bugs/rolled-back-tails-lose-frames.md) and [a corrupt last copy](bugs/corrupt-checkpoint-stays.md).
Nothing repaired them either, because the same flags started the repairs.

## Options

| Option | Verdict |
|---|---|
| One more flag for each accident | Rejected. The next accident has none |
| Run the restore's reader after each event | Rejected. It reads and decrypts every frame, up to 64 MiB from each log node while that delays its appends, and asks every disk for every segment |
| Check when the status is requested | Rejected. Nothing heals unless somebody asks, and one hung node delays the answer |
| Ask the same nodes as the reader, and let them answer from memory | Chosen |

## Frames

A tail file lists its entries as ranges of indexes, from the table by which it serves a restore. The leader asks four times a second, and only for the frames since its last audit.
It starts again at the newest segment whenever another set of files answers, or one was opened again. An entry on less than a write quorum then makes a segment due, and withholds `SAFE`.
An entry on no node ends "can restore". It counts as a gap only if a seal quorum has answered, because silence proves nothing.

- New frames are checked only for absence. If one of their nodes is not asked, counting their copies would make each segment cause the next.
- A frame that is in flight can name a later segment, and its nodes then drop earlier frames. The audit begins at the latest segment that any answer names, as a restore does.
- A node of release 0.5.0 lists nothing, and counts as holding everything up to its newest frame. Reading its frames instead would cost its disk a read for each commit.

A log node that goes down no longer starts a segment by itself. Each frame goes to a spare node too, so the others usually still are a write quorum.

## Blobs

The leader asks the holders of each segment and checkpoint with the reader's call, which they answer from their catalogs. It asks for all blobs at the start of its term, and then every minute plus 5 ms for each blob.
A change of the placement map checks only the blobs of partitions that lack a copy. A blob with one copy is checked every 2 s, because its repair is what finds a corruption.
A blob is lost, and a checkpoint is due, once each holder has denied it or is dead. A holder that is up but does not answer counts by its confirmation, so a busy disk does not change the status.

The list of blobs comes from the index, and not from the headers of the segments. The state machine keeps the two equal, and the walk would read one block of each segment.

## Cost

On three cores of a busy machine, comparing 250 frames of nine log nodes takes the leader 0.2 to 0.9 ms, and 16,384 frames, a quarter of the largest file, 15 to 17 ms. The first is a tick at 1,000 frames a second.
The second follows only an election or a change of a log node. The throughput of the main job was not compared.

## What it does not see

The audit reads no bytes. A bit that flips in a blob stays unknown until a read, a repair or the scrub meets it, and one in a tail file until that is read or opened again.
The ranges have no terms, so the frames of a branch that `member confirm` gave up can pass for the present ones until the next segment, which that command makes due.
