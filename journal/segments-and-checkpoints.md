# Segments and checkpoints on the data nodes

## Problem

The tail files hold only the end of the recovery log. A restore also needs the entries before it and a state to start from, and it must find
both without an index or a placement map. They must survive repair, moves and key rotation for years, and must not keep a deleted key for ever.

## Where they are recorded

| Option | Verdict |
|---|---|
| Objects in a hidden bucket | Rejected. Listing, usage, lifecycle, undo, the mirror, re-encryption and fsck would each need an exception, and a missed one is a leak or a loss |
| Files of their own on the data nodes | Rejected. They would need a second implementation of placement, repair, the scrub and collection |
| Ordinary sealed blobs, kept alive by two tables of the index | Chosen. Everything below the index treats them like any blob, and nothing above it sees them |

A frame names the newest segment. A segment names its predecessor and the newest complete checkpoint. Each reference lists blob IDs and seals,
and a restore asks every disk for them, so a moved blob is found without a map. The blobs of a former checkpoint are released only after a
frame that leads to the new one is stored.

## The form of a checkpoint

A stream of rows would drop dead versions, but a restore would have to build every table again. A checkpoint is therefore a tar stream of Pebble's
own files, which reuses the verification and the installation of a Raft snapshot, in constant memory. The files can hold deleted keys, so a new
checkpoint follows each pass of erasure. A follower uploads it, because every commit waits for the leader.

## The mark in the blob ID

The first version had none. The tests that count blobs failed, and the test of balance by bytes was 15% off, because the log grew while it measured.
Four bytes of the ID now mark these blobs, and the status, the flash cache and the balancer leave them out. No decision about deletion reads the mark.

## A lost blob

A lost blob of the chain keeps its partition unconfirmed, and no operator can upload it again. The leader therefore writes a new checkpoint, which releases it.
It does so only when the holders are dead or replaced, because after a power loss all of them are down for a moment.
