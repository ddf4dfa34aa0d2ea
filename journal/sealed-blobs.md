# Sealed blobs

## Problem

A data disk held every photo in the clear: a search of a segment file for 32 bytes of an upload found them, which is how the fault tests located
copies. Requests for server-side encryption got 501. A range was verified only by the data node's CRC and by TLS, so no read could leave TLS.

## The construction

| Question | Options | Choice |
|---|---|---|
| Library | Tink's streaming AEAD; `crypto/cipher` with the same construction | The second. Tink puts 40 bytes of header before the first block and works through `io.Reader`, so the manifest cannot pin the salt and nothing opens in place. Tink was not measured. The test vectors come from OpenSSL |
| Block | 64 KiB of content; 64 KiB with the tag | With the tag. Otherwise a block straddles two checksum blocks of the record, and a one-block range reads two |
| Tags | After each block; together at the end | After each block. At the end, the content would never move, but a range would need two reads |
| Largest blob | Keep 8 MiB stored; keep 8 MiB of content | Content. The AWS CLI's parts are exactly 8 MiB, and each would have had a second blob of 2 KiB |
| Salt | 12 bytes; 16 bytes; the blob ID | 16. At 8,000 writes a second, ten years are 2^41 blobs, and 12 bytes would collide with probability 2^-15. Hedged writes share one buffer under several IDs |
| Key ID | A counter; a fingerprint | A fingerprint. After a restore, a counter gives a new key the ID of one that is only on the disks |
| Seal in the manifest | A field of `BlobRef`; a parallel list | A list. `BlobRef` is a CBOR array in stored commands, and no data node or blob row needs the seal |

A manifest grows by 20 bytes, which is 40 GB at 2 billion objects. Its format byte says that it has seals, so the flags of a photo still fit one byte.

`Cipher.Seal` and `Open` work in one buffer and shift each block by the tags before it, so an object of one block moves nothing. `SealBlock` and
`OpenBlock` let a caller that receives block by block avoid the shift too.

## Cost

The first guess was 1 µs for the key derivation. With `crypto/hkdf`, creating a cipher took 3.4 µs and 19 allocations, against 1.7 to 1.8 µs and 3 with the
two HMACs on the stack (three alternating runs on a busy machine). The remaining allocations are the AES and GCM states. The cache holds opened content, so a hit derives nothing.

End to end, the machine was shared and had a load of 55 to 100 on 32 cores, and consecutive runs of one binary differed by a factor of 2.5. So the clusters before and
after sealing ran at the same time, at the same fixed rates (1 metadata node, 3 data nodes; 4 s a run). These are CPU seconds of all server processes:

| Load | Before | After | Change |
|---|---|---|---|
| 4 KiB GET, cached, 5,000/s | 8.04, 9.42, 8.66 | 8.15, 9.38, 8.74 | -0.4% to 1.4% |
| 4 KiB GET, cache off, 5,000/s | 6.43, 15.80, 12.36 | 6.71, 16.39, 12.71 | 2.8% to 4.4% |
| 4 KiB PUT, 1,500/s | 14.11, 11.64, 15.91 | 14.26, 11.78, 15.91 | 0% to 1.2% |
| 2 MiB GET, cache off, 100/s | 4.75, 4.28, 4.68 | 4.91, 4.22, 4.92 | -1.4% to 5.1% |
| 2 MiB PUT, 20/s | 3.69, 3.17, 3.36 | 2.89, 3.61, 2.93 | Within the noise |

In a profile of the 60:8 mix with the cache off, package `seal` had about 1% of the samples. The rest of the uncached GET's increase was not found.

The median latency of the 2 MiB PUT rose from 13, 18 and 16 ms to 17, 21 and 19 ms. The last blob used to be written while MD5 finished, and now waits for it:
sealing in place needs that, and so does [salvage](salvage.md), which would otherwise rebuild an upload that had failed its Content-MD5. The wait exists only for
a client that sends faster than MD5 runs. The alternative, not built, seals into a second buffer when the request has no Content-MD5, and doubles a PUT's memory.

## Keys

| Option | Verdict |
|---|---|
| Derive the data key from the cluster secret | Rejected. Losing or rotating the secret would lose every photo |
| Keys only in the index | Rejected. A restore would lose the keys that are newer than the backup |
| Keys in the index wrapped too | Rejected. The secret alone would again be a single point of loss. The price is that a metadata disk and a data disk together open the objects |
| In the index, and wrapped on every data disk | Chosen. A key is lost only with both the index and the secret, and only if no backup has it |

- The first gateway that needs a key creates it. A duty of the leader would leave a moment of format 2 without a key, in which a PUT must fail or be unsealed.
- The write itself makes a data node store the key. Activating a key only once all disks have it would let one dead disk block a rotation, and would not cover disks that join.
- Each key and secret has a file of its own. One file for all would be rewritten by each rotation, including the entries that the process cannot open.
- An imported key keeps its sequence number, so a restore does not return to a key that was rotated away because it had leaked.

## Sequences that could lose a key

- **An old secret is removed without `data-key sync`.** That alone loses nothing, so nothing forces the command. The index still has every key, and a
  node rewraps when it starts with both secrets. `TestSecretRotationWithoutSyncLosesNoKey` loses the index and the old secret after one disk of three has done
  so, and salvages every object. A key is lost only if no disk has, and the index and every backup with that key are lost before a disk has synchronized.
- **A backup of format 1 is restored after the upgrade.** The index refuses data keys until the leader has raised the format again, which a node
  that is down delays. Every sealed upload then looked unreadable, and `collection on --discard-uploads` accepted their count. Salvage and `collection on` now
  stop and name the cause. Raising the format in the restore was rejected: a backup does not say whether older processes still run.
- Read, with no fault found: a blob is sealed once for all its hedges and retries, a PUT that is served again draws a new salt, each spool queue has its own key,
  the admin log names no field of `AddDataKey`, and a disk of another cluster cannot import its keys, because its client is bound to the disk's cluster ID.
- A second reading covered the key files, their synchronization with the index, the gateways' keyring, `AddDataKey`, the wrapping and the nonces of blocks and descriptors. It found no fault.
