# Storage classes

## Problem

[Erasure coding](erasure-coding.md) is opt-in through S3's classes and lifecycle transitions. Versions can share their blobs, but each has its own class, and a blob in a stripe never returns to replicas.

## Decisions

| Question | Choice | Reason |
|---|---|---|
| Which classes are coded | All five with instant access, alike | Applications send the names that they know. `GLACIER` and `DEEP_ARCHIVE` would promise RestoreObject, so they stay refused |
| When a shared list is queued | When its last `STANDARD` version changes its class or is removed | A `STANDARD` version must keep its replicas. No such version can get the list afterwards, so it is queued exactly once, and without reading the blobs' rows |
| Small objects | A transition skips those below 128 KiB, unless its rule filters by size | That is S3's default. The two smaller renditions could not be coded anyway, so most of their manifests are not rewritten |
| `Days: 0` | Due at once, and not at the next midnight | Otherwise no test or migration could code anything on the day of its upload |
| `cold scan` | It names a log index, and the leader repeats its scan until a whole one that began there has been committed | A request without state survives a change of the leader. A failed batch voids the scan |
| The mirror | It sends the class only with `--storage-classes` | Another store may refuse the name, or charge for it. A transition sends nothing, because it would cost an upload |

## The proof of erasure

A stripe is damaged by the purge of a member, so the check needs the generation in which the deletes were purged, and not that of the deletes. It takes the first record of the generation log that shows them purged.
It then requires that no stripe was damaged by then, and that the data nodes have collected that generation, which covers the fragments of failed attempts. A cluster without stripe groups skips both, and so waits no longer than before.
