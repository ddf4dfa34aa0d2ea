# Salvage

The copy back was deleted for [an exact restore](exact-restore.md).

## Problem

With release 0.1.0: take a backup, upload 20 photos, restore, and run `collection on`. It succeeds, and each disk goes from 20 blobs to 0.
Without a backup there was no way back at all. Now the same steps are refused with the count, and salvage returns all 20.

## Where the objects go

| Option | Verdict |
|---|---|
| Into their own buckets, if the key is absent | Rejected. Deletes are not on the disks, so an absent key may be a deleted photo |
| Into a local directory | Rejected. It leaves the encryption and the replicas, and keys are not file names |
| Link the existing blobs into new manifests | Not built. It needs no space, but the blobs are below the floor and on nodes that the restored map does not name, so it needs exceptions to I1, I2 and I4 |
| Copy them into versioned buckets beside the originals | Chosen. It is the ordinary write path. Without a backup it needs as much free space as there is data, and one host's bandwidth |

## What a record must say

The descriptor is sealed, because metadata can hold a place or a person's name. Bucket and key stay readable, since `fsck` prints them without any key.

- A request's last blob is written only after the body has been verified. Before, a body with a wrong Content-MD5 reached the disks, and salvage would have passed it off as a photo.
- Parts alone do not say whether an upload was completed, with which parts, or with which attributes. Taking the newest version of every part yields a truncated
  video for an abandoned upload. So a completion writes a blob without content, which the manifest keeps alive. It lists the part numbers as a bitmap, because 10,000 digests
  do not fit into a descriptor, and salvage tries the versions of re-uploaded parts until the ETag matches.
- An upload that was in progress at the backup has its first blobs in the index and its last ones not. So the search also takes the staged blobs, the parts and the blobs pending deletion.
- A hedged write leaves an orphan beside a live object. Its salt equals the manifest's, which removes it.

[The copy back](restore-copy-back.md) now moves the safe ones into their own buckets.

## The guard

The count comes from the disks, so the state machine cannot check it. It does refuse to start collection in a restored lineage unless the command names that lineage,
which only a client that has searched does. An object that is deleted after the restore, and leaves the index before the salvage, is salvaged too. Excluding it by the backup's floor was
considered, and rejected: after restoring an older and then a newer backup, it would hide real uploads.
That verdict is superseded by [Deleted or lost](restore-deleted-or-lost.md).

## Found by the tests

The recovery page said that a surviving member's disk is newer than any backup. A test that killed all members, restarted one and restored its `--allow-stale` copy got 404 for
an object that had been acknowledged just before. Without a majority, the member does not apply the end of its log. Salvage returns those objects, and the page now says to copy the member before stopping it.

Salvage left 30 of 80 objects of 8 MiB behind, because its 64 workers overfilled one data node's send queue. It now repeats such a read, and copied all 80 (1e6d047).

## Names in the export

If you restore the same backup again, their objects are exported in turn, to `salvaged-salvaged-BUCKET`.
A name that would exceed 63 characters is shortened, and ends in a hash. User metadata whose names begin with `salvage-` gives each upload's
time, original ETag and ACL. A client's own `salvage-NAME` becomes `salvage-user-NAME`.

## The buckets of a salvage

`finish-restore`, or `photostore salvage` alone, copies what the index lacks into new private buckets. `photostore salvage --dry-run` counts the bytes, for which you need free space, times the replica count.
Its `--work-dir` needs about 300 bytes for each upload.

| Bucket | Holds |
|---|---|
| `salvaged-BUCKET` | Whole objects under their own keys. Each upload of a key is a version, including uploads that failed or were deleted later. A copy is found only under the key of its source |
| `fragments-BUCKET` | The blobs of uploads that were not finished or are no longer whole, under `KEY/POSITION` |

The user metadata `salvage-*` gives each upload's time, original ETag and ACL. Copy what you need with an S3 client, and delete these buckets when no late disk can return.
To give up the uploads that cannot be salvaged, pass their count to `finish-restore --discard-uploads`.
