// Package seal encrypts and authenticates blobs, their descriptors and data keys. It performs no I/O.
//
// A blob is sealed with the STREAM construction (Hoang, Reyhanitabar, Rogaway and Vizár, CRYPTO
// 2015) over AES-256-GCM, as in Tink's AES-GCM-HKDF streaming AEAD:
//
//	blob key = HKDF-SHA-256(secret: data key, salt: 16 random bytes, info: "photostore blob key 1")
//	nonce    = 7 zero bytes, the block's index (4 bytes, big-endian), its kind (1 byte)
//	blob     = block 0, block 1, ...    each is up to 65,520 bytes of ciphertext and a 16-byte tag
//
// A blob key seals one content and one descriptor, so no nonce repeats. The manifest pins the salt,
// the nonce pins a block's index, and the kind marks the last block. A block that opens is therefore
// the block that the gateway wrote at that position of that blob, and a range needs no other check.
//
// For example, 100,000 bytes of content become blocks of 65,536 and 34,496 bytes. A read of content
// bytes 70,000 to 70,099 fetches the second block, opens it, and takes its bytes 4,480 to 4,579.
//
// # Format: sealed blobs
//
// A gateway seals every blob with the STREAM construction over AES-256-GCM, as Tink's AES-GCM-HKDF streaming AEAD
// does. The bytes are not in Tink's format: they have no header, because the manifest holds the salt.
//
//   - Blob key: HKDF-SHA-256 of the data key, with the blob's random salt of 16 bytes and the info
//     `photostore blob key 1`.
//   - Block: Up to 65,520 bytes of ciphertext, then a tag of 16. A full block is thus one checksum block of the
//     record. Empty content has one block.
//   - Nonce: 7 zero bytes, the block's index (4 bytes, big-endian), and 1 for the last block or else 0. There is no
//     associated data.
//
// A blob's size and CRC-32C, everywhere, are those of the sealed bytes.
//
// # Format: descriptor
//
// The byte 1, the data key's ID (4 bytes, little-endian), the salt, and a CBOR map that is sealed with the blob key.
// Its nonce is 11 zero bytes and 2, and its associated data is `BUCKET/KEY`.
//
//   - Keys 1, 2: The time in microseconds by the gateway's clock, and the lineage of the index.
//   - Keys 3, 4: A random ID of the request, and the blob's index in it. Every blob of a request but the last has 8
//     MiB of content.
//   - Key 5: Only in a request's last blob, which is written after the body has been verified: a manifest (package
//     model) without key, version and blobs. Headers and tags beyond 22 KiB are left out.
//   - Keys 6, 7: The multipart upload and the part number.
//   - Key 8: The completed parts: a big-endian integer in which bit n stands for part n.
//   - Keys 57, 58, 740: Only in a re-encryption: the version, its time in microseconds, and the ID of its former
//     first blob.
//   - Key 1300: Only in a part's last blob, from format 6 on: true if the blob was written before the body had been
//     verified. Key 5 then has neither the MD5 nor a checksum.
//
// A completed multipart object ends with a blob without content, whose descriptor has the keys 5, 6 and 8. An empty
// object or part also has one blob without content. The keys 9 to 18, 55, 56, 59 and 171 are reserved and ignored.
//
// # Format: data keys
//
// A data key is 32 random bytes. Its ID is the first 4 bytes, big-endian and at least 1, of the SHA-256 of
// `photostore data key ID 1` and the key. Its record is a CBOR map of ID, key, sequence number and creation time. The
// key with the highest sequence number seals.
//
// A key file is the byte 1, a random nonce of 12 bytes, and the record sealed with AES-256-GCM, with that first byte
// as associated data. The wrapping key is HKDF-SHA-256 of the cluster secret with the info
// `photostore wrapping key 1`. The file's name has the data key's ID and 8 bytes from the info
// `photostore wrapping key ID 1`, both in hexadecimal.
package seal
