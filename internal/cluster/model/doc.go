// Package model defines the identifiers, records and error classes that every layer shares.
// It performs no I/O and imports no other package of this module.
//
// # Format: manifest
//
// A manifest has the same encoding on disk and in messages, where the length and bytes of the key precede it.
//
//   - format: the byte 2 if the blobs have seals, otherwise 1.
//   - flags: varint; from bit 0: null version, single blob, checksum, headers, public, delete marker, tags, blob
//     list, parts, composite checksum, origin, promoted, shared date, history, first version, hidden date, time
//     offset, storage class, lock.
//   - version, time in milliseconds, size: varints.
//   - MD5: 16 bytes.
//   - part count (flag: parts): varint.
//   - origin (flag: origin): varints: the version ID of the object that this version replaced, and the target time of
//     the undo that added it; 0 for none.
//   - time offset (flag: time offset): varint: the milliseconds by which the version's time was raised above that of
//     its write, to follow the previous version.
//   - storage class (flag: storage class): one byte, from 1: `REDUCED_REDUNDANCY`, `STANDARD_IA`,
//     `INTELLIGENT_TIERING`, `ONEZONE_IA`, `GLACIER_IR`.
//   - lock (flag: lock): one byte: the retention mode (1: governance, 2: compliance) plus 4 times the legal hold (1:
//     off, 2: on); with a mode, varints: the retention's end as a date and as the cluster's uptime, both in
//     milliseconds.
//   - history (flag: history): varints: the time of the last change of tags or ACL, and a count; then for each former
//     state its start (0 for the first), its end, flags (1: public, 2: has a removed tag), and its tags; then a bit
//     mask of the tags that its blobs lack, and when it first lost a tag that they hold (0 for never).
//   - promotion (flag: promoted): varint: the time at which the removal of a newer version made it current.
//   - first version (flag: first version): varint: the version ID for which the content was uploaded, if an undo or a
//     restore has added this one.
//   - hidden date (flag: hidden date): varint: the highest date, in seconds, of the key's deleted objects, if it
//     exceeds the time and the promotion.
//   - checksum (flag: checksum): algorithm byte, length, value.
//   - headers, then tags (flag: headers; tags): count, then names and values.
//   - blob (flag: single blob): ID, CRC-32C, seal; its content has the object's size.
//   - blobs (flag: blob list): count, then ID, CRC-32C, seal and stored size of each.
//   - parts (flag: parts): count, then number, size and checksum of each.
//
// A seal is the data key's ID (4 bytes, little-endian) and the salt (16). It is all zeros for an unsealed part.
//
// A name or value starts with a varint. Below 19 it is an index into `commonStrings` in
// `internal/cluster/model/object_encoding.go`, such as `image/jpeg`. Otherwise it is 19 plus the length of the bytes
// that follow.
package model
