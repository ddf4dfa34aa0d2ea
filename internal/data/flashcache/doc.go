// Package flashcache keeps copies of a disk's blobs in a directory on flash.
//
// The cache is disposable. The disk's catalog decides which blobs exist, every byte that is read is verified
// against that catalog, and any fault of the flash is a miss. No method but WaitUntilErased and Close waits for
// the flash: one goroutine performs all writes (writer.go), and each read has a timeout (read.go).
// Package policy decides what the cache holds.
//
// # Format: flash directory
//
// A flash cache is disposable, so a release may discard that of another. It holds `flash.lock`, and the files
// `region-N.blobs` and `region-N.index` for each region. N has eight hexadecimal digits. Integers are little-endian,
// and checksums are CRC-32C. The file `.flash-directories` in the data directory lists the flash directories that may
// hold its blobs. It is a JSON array that has the list twice, and then `crc32:` with eight hexadecimal digits: the
// IEEE CRC-32 of one copy, joined by zero bytes.
//
// The index file has 28 bytes for each blob: its reference, which is its ID (16), size (4) and checksum (4), and then
// a checksum of the byte 1, the disk ID (8) and that reference. The first invalid entry ends the region. The `.blobs`
// file has the blobs in the same order. Each is followed by a checksum for each block of 64 KiB, which covers the
// reference, the block's number (4) and its bytes. An erased blob reads as zeros, and its reference keeps only the
// size.
package flashcache
