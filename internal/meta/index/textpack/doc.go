// Package textpack stores the digits of UUIDs, digests and timestamps in four bits each.
//
// Such text is most of what a block compressor leaves of object keys and headers, because it never repeats. An entropy
// coder would shrink it too, at five times the CPU time. journal/index-size.md has the measurements.
//
// Packed bytes equal the input, except for tokens, which begin with the byte ff. The choice of tokens is not part of
// the format.
//
// # Format: packed rows
//
// From format 6 on, a member packs the keys of the tables `n` to `v` when it writes a table file, and the manifests
// in `o` and `v` when a command writes them. Checksums cover the unpacked rows, so members may differ in which rows
// are packed.
//
// A packed manifest is the byte 0 and the packed form of the whole value. A packed data block of Pebble has two key
// columns: integers that count the bytes shared with the previous key, which are 0 in every 16th row, and the packed
// rest of each key. The type of the first column tells it from a block of Pebble's default key schema, whose name it
// keeps.
//
// Packed bytes equal the original ones, except for these tokens. Digits take four bits each, the first in the high
// bits, and an odd count is padded with zero bits.
//
//   - `ff 00`: The byte `ff`.
//   - `ff 01`, size (1 byte), offset (2, little-endian): Those bytes of the row's key.
//   - `ff 02`, `ff 03` or `ff 04`, count (1), digits: Characters of the alphabet `0123456789abcdef`,
//     `0123456789ABCDEF` or `0123456789-_:.TZ`.
//   - `ff 05`, `ff 06` or `ff 07`, count (1), digits, 12 bytes: The same, followed by the last four groups of a UUID
//     with their dashes.
package textpack
