package index

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/minio/crc64nvme"
	"golang.org/x/sync/errgroup"

	"photostore/internal/base/crcmath"
	"photostore/internal/meta/index/rows"
)

// crc64Field has the generator of CRC-64/NVME.
var crc64Field = crcmath.Field{Polynomial: 0x9a6c9329ac4bc9b5, One: 1 << 63}

// PrepareChecksum implements consensus.StateMachine. The checksum covers every replicated row.
func (x *Index) PrepareChecksum() func(ctx context.Context) (uint64, error) {
	// A snapshot, unlike an iterator, lets compactions release files during a long scan.
	var snapshot *pebble.Snapshot
	var splitKeys [][]byte
	err := x.useDatabase(func() (err error) {
		if splitKeys, err = x.listSplitKeys(); err == nil {
			snapshot = x.database.NewSnapshot()
		}
		return err
	})
	return func(ctx context.Context) (uint64, error) {
		if err != nil {
			return 0, err
		}
		checksum, err := computeChecksum(ctx, snapshot, splitKeys)
		return checksum, errors.Join(err, snapshot.Close())
	}
}

// computeChecksum reads the ranges between the sorted splitKeys in parallel. The result is the CRC of all rows in
// order, so it does not depend on splitKeys, which differ between members.
func computeChecksum(ctx context.Context, database pebble.Reader, splitKeys [][]byte) (checksum uint64, _ error) {
	first, end := []byte{0}, rows.FirstLocalTable.EncodePrefix()
	bounds := slices.Concat([][]byte{first}, slices.DeleteFunc(slices.Clone(splitKeys), func(key []byte) bool {
		return bytes.Compare(key, first) <= 0 || bytes.Compare(key, end) >= 0
	}), [][]byte{end})
	parts := make([]rangeChecksum, len(bounds)-1)
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(getScanWorkerCount())
	for i := range parts {
		workers.Go(func() error { return parts[i].addRows(ctx, newRowReader(database), bounds[i], bounds[i+1]) })
	}
	err := workers.Wait()
	for _, part := range parts {
		checksum = crc64Field.Multiply(checksum, crc64Field.RaiseX(8*part.byteCount)) ^ part.crc
	}
	return checksum, err
}

type rangeChecksum struct {
	crc       uint64
	byteCount int64
}

// addRows adds the rows from start to before end, and closes reader.
func (c *rangeChecksum) addRows(ctx context.Context, reader *rows.Reader, start, end []byte) error {
	const bytesPerIterator = 1 << 20
	var chunk []byte
	for next := start; next != nil && reader.Err() == nil; {
		if err := ctx.Err(); err != nil {
			return errors.Join(err, reader.Close())
		}
		lower := next
		next, chunk = nil, chunk[:0]
		for key, value := range reader.ScanRange(lower, end) {
			chunk = append(binary.AppendUvarint(chunk, uint64(len(key))), key...)
			chunk = append(binary.AppendUvarint(chunk, uint64(len(value))), value...)
			if len(chunk) >= bytesPerIterator {
				next = rows.ComputeSuccessor(key)
				break
			}
		}
		c.crc, c.byteCount = crc64nvme.Update(c.crc, chunk), c.byteCount+int64(len(chunk))
	}
	return reader.Close()
}
