// Package stripecode computes the parity of a stripe, and reconstructs its fragments. It performs no I/O.
//
// The code is the systematic Reed-Solomon code over GF(2^8) that github.com/klauspost/reedsolomon uses by default.
// It is a stored format, which a test vector fixes. Each byte offset is coded by itself, so any range can be decoded.
//
// # Format: stripes
//
// Slot S of stripe group G is partition 65,536 + 16 × G + S. Its row in `P` is an array of the group's code and an
// ordinary record. In `e`, the bytes `ff ff ff` and the slot's partition (4 bytes) replace the partition. A pending
// deletion names a stripe by its ID.
//
// A fragment's ID is the generation with its highest bit set, 16 × G + S (4 bytes, big-endian), and 8 random bytes
// that the stripe's fragments share. The stripe's ID is that of slot 0. Shard I lies in slot (I + R) modulo the slot
// count, where R is the ID's last two bytes, big-endian. The data shards are the members, padded with zeros to the
// largest, and are stored without that padding. At each offset, shard I is the value at I of the polynomial through
// the data shards, in GF(2^8) with the modulus 0x11d.
//
// A fragment's descriptor is the byte 2, the length of the stripe's encoding (2 bytes, little-endian), that encoding
// as in `T`, and then the member's own descriptor. A data fragment has its member's bucket name and key. Parity, a
// reconstructed fragment, and one whose descriptor would exceed 24 KiB have the bucket name `.stripe`, and nothing of
// a member's label.
package stripecode
