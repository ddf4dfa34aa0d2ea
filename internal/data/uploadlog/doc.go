// Package uploadlog keeps new blobs on an SSD until the hard disk has them.
//
// The log is a set of preallocated files with the records of a segment, each of which starts a block. A file is
// written once, from its start, and is removed when its owner has released all its records. A start therefore needs
// no state but the files: every valid record in them is a blob, whether or not it was acknowledged or released.
//
// No caller waits for a hung SSD without a bound. A write that is late is returned to its caller, a read times out,
// and only the log's own goroutines stay blocked. journal/upload-log.md has the reasons for this design.
//
// # Format: upload log
//
// From format 5 on, a log directory has files named `NUMBER-DISK.uploads`. NUMBER has ten decimal digits and is at
// least 2^31, and DISK is the disk ID in sixteen hexadecimal digits. Such a file has the records of a segment with
// that number. Each record starts a block of the file system, and the rest is zero. There is no index or deletion
// file. At startup, the node scans every file and adopts each record whose blob the segments lack. A file is removed
// once all its blobs are synced in a segment or deleted.
package uploadlog
