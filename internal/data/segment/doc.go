// Package segment encodes and decodes the three files of a segment: its records, its index file and its
// deletion file. It opens no file.
//
// # Format: record
//
// Integers are little-endian unless stated otherwise, and every checksum is CRC-32C.
//
//   - Offset 0, 4 bytes: `B1 50 53`, and the record version: 2 with a descriptor, otherwise 1.
//   - Offset 4, 4 bytes: Checksum of bytes 8 to 39, continued from the address seed plus the version minus 1.
//   - Offset 8, 16 bytes: Blob ID: the generation (4 bytes, big-endian), the ring position (2), and 10 random bytes.
//     Blobs that a gateway wrote in one run share the position and the next 2 bytes.
//   - Offset 24, 4 bytes: Size S of the data, at most 8 MiB and 2,064 bytes of tags.
//   - Offset 28, 4 bytes: Checksum of the data.
//   - Offset 32, 4 bytes: Version 1: the lengths of the bucket name and of the key, 2 bytes each. Version 2: the
//     length of the label.
//   - Offset 36, 4 bytes: Checksum of the trailer.
//   - Offset 40, S bytes: Data, as the gateway sent it.
//   - Offset 40 + S: Trailer: the block table, then the label, padded with zeros to its size class.
//
// A record of version 2 holds a sealed blob (package seal). Its label has the lengths of the bucket name and the key
// (2 bytes each), those two, and a descriptor (package seal) of up to 24 KiB, which the data node does not interpret.
// A record of version 1 holds the client's bytes, and its label has only the bucket name and the key. Size class C
// holds 16 × C bytes up to C = 96, and 1,024 bytes more for each class above.
//
// The block table has a 4-byte element for each 64 KiB block but the last. Element i is the checksum of blocks 0 to i
// together, so a range is verified by continuing from the element before it.
//
// With N as the segment's number, the address seed is the high 32 bits of `((N << 32 | offset) XOR disk ID) *
// 0x9E3779B97F4A7C15`, modulo 2^64. A header is therefore valid only where it was written, and never inside an object
// that contains a segment file.
//
// Zeros between the records give each uploaded record its own blocks of the file system, of at least 4,096 bytes.
// Data of 256 KiB or more usually begins a block. Small records share blocks if compaction or repair wrote them
// together. Erasure turns a record's whole blocks into a hole and zeroes the rest, so only `du` shows the space in
// use.
//
// A scan searches for the next valid header after any invalid bytes. A record with a valid header and invalid content
// counts as a corrupt copy if a valid record follows it, and otherwise as a torn write, which is dropped.
//
// # Format: index and deletion files
//
// An index file has 28 bytes for each record, in order of offset, and ends with a checksum of all of them:
//
//   - 16 bytes: Blob ID.
//   - 4 bytes: Offset of the record.
//   - 4 bytes: Checksum of the data.
//   - 4 bytes: Bits 0 to 23: S. Bits 24 to 30: the size class of the label. Bit 31: the record is known to be
//     corrupt.
//
// A deletion file has 8 bytes for each deleted record: its offset, and the checksum of its blob ID continued from
// that offset. Two markers begin with `FF FF FF FF`. `DONE` says that the records before it are erased. `GAPS`, which
// a scan writes, asks the node to erase every byte of the segment outside its live records. Any other element that
// matches no record deletes nothing, and acts as `GAPS` until a `DONE` follows. If a blob has several live records,
// the newest one that verifies counts.
package segment
