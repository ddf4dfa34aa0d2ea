# Taking back a mistake without rewinding the index

## Problem

`restore --until` used to replace the index by an earlier one. That needed empty metadata nodes and an outage, brought revoked access keys
back, returned to an outdated placement map, and left every later upload for a search of the disks. Most of salvage existed for it. An exact
recovery removes the other reason for that search, but not this one.

## Design

The command builds the former index in temporary files, compares it with the running one, and commits the differences like any client.

- **Compare the indexes, and do not read the later log.** The log would name only the touched keys, but it is not always there: a single
  backup has none, an archive has gaps, and the last second is only on the metadata nodes. A comparison needs nothing else, handles both
  `--until` and `--revert`, and sees what an interrupted run has done. It lists every version, which costs less than building the former index.
- **A listing with attributes.** A change of tags keeps the version ID, so IDs alone are not enough. The row's log index would show it for
  current versions only, and not before format 4. One lookup for each version would take a thousand times as many reads as the pages do.
- **A copy keeps the ID of its upload** (`FirstVersion`). A second run therefore recognizes it, also after a re-encryption. Entity tags would
  do the same, but two contents can have one MD5 digest.
- **Copy bytes that are pending deletion, and do not relink them.** Relinking would be faster, but a blob moves one way (I2), and collection
  relies on that. Bytes that a version of the same key still has are linked.
- **Removed noncurrent versions go to the export bucket.** Adding them to the key in order would make each current for a moment, and a
  reader would get content that was never current at that time.
- **Settings and access keys are only listed.** A revocation after the chosen time is usually the response to the mistake.
- **An archive that ends before the time is refused.** The rewind only printed a note. Now that would take back changes that nobody asked about.

## Limits

A returned object has a new version ID and date. The index [records what clients change](bugs/restore-until-undoes-concurrent-changes.md) during a run.

## Test

`TestRestoreUntilReturnsToEachTimeOfARandomHistory` sends 360 random changes to buckets with versioning off, on and switching, and returns
to five times in a shuffled order. Content, entity tag, checksum, metadata, tags and ACL must match, a dry run must predict the counts, and a
second run must do nothing. It passed with ten further seeds.

## Read the plan

| Action | Meaning |
|---|---|
| `undelete`, `revert` | The former object becomes current, with a new version ID and date |
| `delete` | The key did not exist at that time |
| `retag`, `relock` | A version gets back its tags and ACL, or its [lock](../docs/object-lock.md) |
| `keep`, `export` | A later upload that would be destroyed, or an old version that was removed, is saved in `salvaged-BUCKET` |
| `private` | The bucket now refuses the former public ACL |
| `skip` | A client has changed or deleted the key during this or an earlier run to the same time, and that change stays. Without a key, the client has deleted the bucket |
| `lost` | The bytes were collected. The key stays as it is, and the command exits with 1 |
| `failed` | The line names the cause. Run the command again |
| `unchanged` | A setting, a policy or an access key differs, and stays as it is now. Check that no policy would expose the returned objects |

Unfinished multipart uploads do not return.
