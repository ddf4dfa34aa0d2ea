# A restore trusted only the tail files

Directed tests that followed the manual found four faults at the edge of the exact restore, and one in the last resort.

| Case | What happened | Fix |
|---|---|---|
| The index and every `--log-dir` return to an older copy, as when one SSD holds both | The members fenced themselves, because the hard disks' witnesses were newer. `restore` then printed "exact" at the old end, and 16 of 33 compared items were missing or differed | After the seal, the restore asks every disk for its witness, and reports a gap if one is later than the end |
| `member confirm` after a rollback, and then the informed nodes return | The new branch has the higher epoch, so `restore` chose it and printed "exact". An acknowledged bucket was gone | The replay compares each witness with the entry at its index, and reports a gap if the terms differ |
| The index and every `--log-dir` are lost | Only a frame names the newest segment. `--accept-loss` failed and advised itself, although the hard disks held a checkpoint | A node with `--log-dir` records each new segment in `log-anchor` on its data disk |
| Four data nodes, of which two disks and the index are lost | The two others knew the end, but were no write quorum to store it again, so the restore failed | The restore goes on with the sealed end. The new group's cold start stores it, and knows which disks were replaced |
| `finish-restore --force` in an open cluster, while the holders of a new upload are down | It dropped the version. Salvage exports only blobs of earlier lineages, so the returning disks collected 11 of 200 uploads | It refuses to drop a version of the current lineage while a disk does not answer |

## Options that were not taken

- **Counting every failed node as lost during the restore's seal.** A frame that names the next log nodes would then claim that its predecessor is on
  a write quorum, and a later search among the returned nodes could end too early.
- **Restoring the older branch after a wrong confirmation.** The newer one may have acknowledged changes too, so neither is exact.
- **Exporting the blobs of the current lineage.** Salvage could not tell a dropped version from an upload in progress, and would never finish under load.

## What remains

A witness lags by up to about a second, so a shorter rollback of the index and all log directories passes. A fork is found only if the replay passes
the witness's index, which it does not once a later checkpoint exists. The status then still says that changes may be lost, and collection stays off.
