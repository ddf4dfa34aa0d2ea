package uncached

import (
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// WriteParts is WriteAt for the concatenation of parts, which the device gets together. It modifies parts,
// but not their bytes. For more than one part, file needs a descriptor.
func WriteParts(file vfs.File, parts [][]byte, offset int64) error {
	for len(parts) > 1 {
		length, err := writeVector(file, parts, offset)
		if err == nil && length == 0 {
			err = io.ErrShortWrite
		}
		if err != nil {
			return fmt.Errorf("write %d parts at offset %d: %w", len(parts), offset, err)
		}
		// After a short write, the next call reports the cause.
		offset += int64(length)
		for len(parts) > 0 && length >= len(parts[0]) {
			length, parts = length-len(parts[0]), parts[1:]
		}
		if len(parts) == 0 {
			return nil
		}
		parts[0] = parts[0][length:]
	}
	_, err := file.WriteAt(parts[0], offset)
	return err
}
