// Package logtail keeps a data node's part of the recovery log: its promised epoch, the greatest header that it
// was sent, and the frames that no segment covers yet.
//
// The file is a ring of page-aligned, checksummed records. Its pages are written with zeros before their first use,
// so an append is one write and one flush, and changes no metadata of the file system. A record is written only to
// pages that the previous one does not need, and so a power loss leaves one of the two in force.
//
// Only a segment frees the pages of a frame. The file reports its room, and the leader keeps the commits within it. For
// a frame that does not fit nevertheless, the file exceeds its limit, or refuses it if the disk is full.
//
// A node that has forgotten anything must not answer under its former recoverylog.TailID. The sequence numbers show
// a missing record, except the last, which could equally be a torn write. After each flush its number therefore goes
// to a second file. That write is not synced: it proves the flush if it survives, and costs no I/O until writeback.
// journal/tail-file.md has the alternatives.
//
// If the SSD of a log directory fails or hangs, the tail continues on the data disk (evacuation.go).
//
// # Format: tail file
//
// `tail` consists of pages of 4,096 bytes, which are zero while unused. A record begins at any page: `pstail` and the
// bytes 0 and 1, a checksum of the rest, the body's length (4), and the body in CBOR. The body has a frame of the
// recovery log, or none, and the whole state: the tail, disk and cluster IDs, the record's sequence number, the first
// live one, the promised epoch and the greatest frame header. The record with the highest number counts.
// `tail.synced` has, in the same envelope, the number of a record that was flushed. The file is damaged if it lacks
// that record or a live one. A file in a log directory must also reach the number in the data directory's
// `tail.synced`.
//
// A frame is a CBOR `recoverylog.Frame`. Its header has the epoch, the entries before and at its end, the log nodes,
// the members and the newest segment. Its entries are a CBOR array in the form of a sealed blob (package seal).
//
// A log directory holds these two files, `lock`, the upload log, and `owner`, which has its own ID and its disk's in
// JSON.
package logtail
