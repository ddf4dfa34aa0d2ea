package segment

import (
	"fmt"
	"strconv"
	"strings"
)

// The suffixes of a segment's files.
const (
	RecordSuffix   = ".segment"
	IndexSuffix    = ".index"
	DeletionSuffix = ".deleted"
)

// ChecksumSize is the size of a CRC-32C.
const ChecksumSize = 4

// Number names a segment. Later segments have higher numbers.
type Number uint32

// UploadLogBit is set in the numbers of the upload log's files, which have the records of a segment.
const UploadLogBit Number = 1 << 31

// IsInUploadLog reports whether n names a file of the upload log.
func (n Number) IsInUploadLog() bool { return n&UploadLogBit != 0 }

// FormatFileName returns the name of the file with the given suffix.
func (n Number) FormatFileName(suffix string) string {
	return fmt.Sprintf("%010d%s", n, suffix)
}

// ParseFileName returns the segment number in name, if name has the given suffix.
func ParseFileName(name, suffix string) (Number, bool) {
	number, err := strconv.ParseUint(strings.TrimSuffix(name, suffix), 10, 32)
	return Number(number), err == nil && Number(number).FormatFileName(suffix) == name
}
