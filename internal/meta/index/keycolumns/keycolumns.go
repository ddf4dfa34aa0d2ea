// Package keycolumns defines how the data blocks of the index's table files store their keys.
//
// A block has either Pebble's default columns or packed ones. The packed columns hold, for each key, the number of
// bytes that it shares with the previous key, and the rest in the form of package textpack. They save a third of a
// key that ends in a UUID.
//
// Pebble fixes the key schema when a database is opened, but the index may write packed blocks only once the cluster's
// format has been raised. Both layouts are therefore one schema with the name of the default one, and the type of a
// block's first column tells them apart. A table without a packed block is one that Pebble's default schema reads.
package keycolumns

import (
	"bytes"
	"fmt"
	"io"

	"github.com/cockroachdb/crlib/crbytes"
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"

	"photostore/internal/meta/index/textpack"
)

// restartInterval is the distance between the rows that share nothing with their predecessor, where a seek starts.
// It is also the bundle size in the name of Pebble's default schema.
const restartInterval = 16

// NewSchema returns the schema. It packs each new block for whose first key isPacked returns true. isPacked is
// called concurrently.
func NewSchema(isPacked func(firstKey []byte) bool) *colblk.KeySchema {
	schema := colblk.DefaultKeySchema(pebble.DefaultComparer, restartInterval)
	newDefaultWriter := schema.NewKeyWriter
	schema.NewKeyWriter = func() colblk.KeyWriter {
		writer := &selectingWriter{isPacked: isPacked, defaultWriter: newDefaultWriter()}
		writer.packedWriter.sharedSizes.Init()
		writer.packedWriter.remainders.Init()
		writer.KeyWriter = writer.defaultWriter
		return writer
	}
	schema.InitKeySeekerMetadata, schema.KeySeeker = initializeSeeker, getSeeker
	return &schema
}

// selectingWriter chooses the layout at the first key of each block.
type selectingWriter struct {
	colblk.KeyWriter
	isPacked      func(firstKey []byte) bool
	defaultWriter colblk.KeyWriter
	packedWriter  packedWriter
}

func (w *selectingWriter) WriteKey(row int, key []byte, prefixSize, sharedSize int32) {
	if row == 0 && w.isPacked(key) {
		w.KeyWriter = &w.packedWriter
	} else if row == 0 {
		w.KeyWriter = w.defaultWriter
	}
	w.KeyWriter.WriteKey(row, key, prefixSize, sharedSize)
}

// packedWriter implements colblk.KeyWriter.
type packedWriter struct {
	sharedSizes colblk.UintBuilder
	remainders  colblk.RawBytesBuilder
	// lastKeys[row%2] has the key of each of the last two rows. Pebble asks for no other.
	lastKeys [2][]byte
	buffer   []byte
}

func (w *packedWriter) ComparePrev(key []byte) colblk.KeyComparison {
	comparison := colblk.KeyComparison{PrefixLen: int32(len(key)), UserKeyComparison: 1}
	if rowCount := w.remainders.Rows(); rowCount > 0 {
		previous := w.lastKeys[(rowCount-1)%2]
		sharedSize := crbytes.CommonPrefix(key, previous)
		comparison.CommonPrefixLen = int32(sharedSize)
		comparison.UserKeyComparison = int32(bytes.Compare(key[sharedSize:], previous[sharedSize:]))
	}
	return comparison
}

func (w *packedWriter) WriteKey(row int, key []byte, _, sharedSize int32) {
	if row%restartInterval == 0 {
		sharedSize = 0
	}
	w.sharedSizes.Set(row, uint64(sharedSize))
	w.buffer = textpack.AppendPacked(w.buffer[:0], key[sharedSize:], nil)
	w.remainders.Put(w.buffer)
	w.lastKeys[row%2] = append(w.lastKeys[row%2][:0], key...)
}

func (w *packedWriter) MaterializeKey(destination []byte, row int) []byte {
	if rowCount := w.remainders.Rows(); row < rowCount-len(w.lastKeys) {
		panic(fmt.Sprintf("the key of row %d was requested, expected one of the last two of %d rows", row, rowCount))
	}
	return append(destination, w.lastKeys[row%2]...)
}

func (w *packedWriter) NumColumns() int { return 2 }

func (w *packedWriter) DataType(column int) colblk.DataType {
	return [...]colblk.DataType{colblk.DataTypeUint, colblk.DataTypeBytes}[column]
}

func (w *packedWriter) Size(rowCount int, offset uint32) uint32 {
	return w.remainders.Size(rowCount, w.sharedSizes.Size(rowCount, offset))
}

func (w *packedWriter) Finish(column, rowCount int, offset uint32, block []byte) uint32 {
	if column == 0 {
		return w.sharedSizes.Finish(0, rowCount, offset, block)
	}
	return w.remainders.Finish(0, rowCount, offset, block)
}

func (w *packedWriter) FinishHeader([]byte) {}

func (w *packedWriter) Reset() {
	w.sharedSizes.Reset()
	w.remainders.Reset()
}

func (w *packedWriter) WriteDebug(output io.Writer, rowCount int) {
	w.sharedSizes.WriteDebug(output, rowCount)
	w.remainders.WriteDebug(output, rowCount)
}
