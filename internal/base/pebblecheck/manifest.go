package pebblecheck

import (
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/record"
)

// VerifyRecords reads every record of a manifest.
func VerifyRecords(manifest io.Reader) error {
	for records := record.NewReader(manifest, 0); ; {
		content, err := records.Next()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if _, err := io.Copy(io.Discard, content); err != nil {
			return err
		}
	}
}
