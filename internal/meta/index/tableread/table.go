package tableread

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"sort"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"
	"github.com/cockroachdb/pebble/v2/vfs"

	"photostore/internal/meta/index/textpack"
)

// bloomPolicy reads every Bloom filter, since a filter states its own parameters.
const bloomPolicy = bloom.FilterPolicy(0)

// table is an open table file with its Bloom filter and the positions of its data blocks.
type table struct {
	// filter is nil in a table that release 0.5.0 or an earlier one wrote into the last level.
	filter []byte
	// All keys of the table begin with prefixSize equal bytes, which separators omits. The separator of a
	// block is at least its last key, and at most the first key of the next block. Each is packed.
	prefixSize int
	separators []byte
	// heads has computeHead of every blocksPerHead-th separator. It spares a search most loads of separators.
	heads []uint64
	// boundaries has the start of each data block, and the end of the last one.
	boundaries   []blockBoundary
	deletions    rangeDeletions
	checksumType block.ChecksumType
	keySchema    *colblk.KeySchema

	// fileLock is held shared during a read. file is nil once the table is closed.
	fileLock sync.RWMutex
	file     vfs.File
}

type blockBoundary struct{ fileOffset, separatorOffset uint32 }

// computeHead returns the first eight bytes of key. A key with a lower result is lower.
func computeHead(key []byte) uint64 {
	var head [8]byte
	copy(head[:], key)
	return binary.BigEndian.Uint64(head[:])
}

const (
	blockBoundaryBytes = 8
	// blocksPerHead keeps table.heads to a hundredth of the metadata.
	blocksPerHead = 8
	headBytes     = 8
	// typicalSeparatorSize bytes are unpacked without an allocation.
	typicalSeparatorSize = 128
)

// openTable takes the smallest and the largest key of the table at path.
func openTable(options *pebble.Options, path string, smallest, largest []byte) (*table, error) {
	file, err := options.FS.Open(path, vfs.RandomReadsOption)
	if err != nil {
		return nil, err
	}
	opened := &table{file: file, keySchema: options.KeySchemas[options.KeySchema]}
	for size := &opened.prefixSize; *size < min(len(smallest), len(largest)) && smallest[*size] == largest[*size]; {
		*size++
	}
	if err := opened.loadMetadata(options); err != nil {
		return nil, errors.Join(fmt.Errorf("load the index blocks of %s: %w", path, err), file.Close())
	}
	return opened, nil
}

// borrowedFile lets an sstable.Reader be closed without its file.
type borrowedFile struct{ vfs.File }

func (borrowedFile) Close() error { return nil }

func (t *table) readLayout(options *pebble.Options) (*sstable.Layout, error) {
	readable, err := sstable.NewSimpleReadable(borrowedFile{t.file})
	if err != nil {
		return nil, err
	}
	// The index blocks and the filter end the file, and take 1 to 2% of it. This is only a hint.
	tailBytes := readable.Size() / 50
	_ = t.file.Prefetch(readable.Size()-tailBytes, tailBytes)
	reader, err := sstable.NewReader(context.Background(), readable, options.MakeReaderOptions())
	if err != nil {
		return nil, err
	}
	t.checksumType = reader.BlockReader().ChecksumType()
	layout, layoutErr := reader.Layout()
	t.deletions, err = readRangeDeletions(reader)
	return layout, errors.Join(layoutErr, err, reader.Close())
}

func (t *table) loadMetadata(options *pebble.Options) error {
	layout, err := t.readLayout(options)
	if err != nil {
		return err
	}
	if !layout.Format.BlockColumnar() || layout.Footer.Offset > math.MaxUint32 {
		return fmt.Errorf("%w: format %s, %d bytes", errors.ErrUnsupported, layout.Format, layout.Footer.Offset)
	}
	reader := blockReaders.Get().(*blockReader)
	defer blockReaders.Put(reader)
	for _, filter := range layout.Filter {
		if filter.Name == "fullfilter."+bloomPolicy.Name() {
			content, err := reader.readBlock(t, filter.Handle)
			if err != nil {
				return err
			}
			t.filter = slices.Clone(content)
		}
	}
	t.boundaries = make([]blockBoundary, 1, len(layout.Data)+1)
	for _, handle := range layout.Index {
		content, err := reader.readBlock(t, handle)
		if err == nil {
			err = t.addIndexBlock(content, len(layout.Data))
		}
		if err != nil {
			return err
		}
	}
	t.separators, t.heads = slices.Clone(t.separators), slices.Clone(t.heads)
	return nil
}

func (t *table) addIndexBlock(content []byte, dataBlockCount int) error {
	var entries colblk.IndexIter
	if err := entries.Init(pebble.DefaultComparer, content, block.NoTransforms); err != nil {
		return err
	}
	for isValid := entries.First(); isValid; isValid = entries.Next() {
		handle, err := entries.BlockHandleWithProperties()
		if err != nil {
			return err
		}
		if expected := t.boundaries[len(t.boundaries)-1].fileOffset; handle.Offset != uint64(expected) {
			return fmt.Errorf("%w: a block at offset %d, expected %d", errors.ErrUnsupported, handle.Offset, expected)
		}
		// The last block needs no separator, and its separator may lack the prefix.
		if len(t.boundaries) < dataBlockCount {
			separator := entries.Separator()[t.prefixSize:]
			t.separators = textpack.AppendPacked(t.separators, separator, nil)
			if (len(t.boundaries)-1)%blocksPerHead == 0 {
				t.heads = append(t.heads, computeHead(separator))
			}
		}
		t.boundaries = append(t.boundaries, blockBoundary{
			fileOffset:      uint32(handle.Offset + handle.Length + block.TrailerLen),
			separatorOffset: uint32(len(t.separators)),
		})
	}
	return nil
}

func (t *table) getMemoryBytes() int64 {
	return int64(cap(t.filter) + cap(t.separators) + cap(t.boundaries)*blockBoundaryBytes +
		cap(t.heads)*headBytes + t.deletions.getMemoryBytes())
}

// findBlock returns the block that has the newest entry of key, if the table has one. key is within its bounds.
func (t *table) findBlock(key []byte) block.Handle {
	buffer := make([]byte, 0, typicalSeparatorSize)
	keyHead := computeHead(key[t.prefixSize:])
	lowerCount, _ := slices.BinarySearch(t.heads, keyHead)
	firstHigher := sort.Search(len(t.heads), func(i int) bool { return t.heads[i] > keyHead })
	first, last := max(0, (lowerCount-1)*blocksPerHead+1), min(firstHigher*blocksPerHead, len(t.boundaries)-2)
	position := first + sort.Search(last-first, func(offset int) bool {
		i := first + offset
		packed := t.separators[t.boundaries[i].separatorOffset:t.boundaries[i+1].separatorOffset]
		separator, _ := textpack.AppendText(buffer, packed, nil) // addIndexBlock has packed it.
		return bytes.Compare(separator, key[t.prefixSize:]) >= 0
	})
	start, end := t.boundaries[position].fileOffset, t.boundaries[position+1].fileOffset
	return block.Handle{Offset: uint64(start), Length: uint64(end - start - block.TrailerLen)}
}

func (t *table) mayContain(key []byte) bool {
	return len(t.boundaries) > 1 && (t.filter == nil || bloomPolicy.MayContain(pebble.TableFilter, t.filter, key))
}

// appendValue appends the value of key to buffer. A deleted key is found, and has an empty value.
func (t *table) appendValue(buffer, key []byte) (extended []byte, isFound bool, err error) {
	deletedBefore := t.deletions.findSequence(key)
	if !t.mayContain(key) {
		return buffer, deletedBefore != 0, nil
	}
	reader := blockReaders.Get().(*blockReader)
	defer blockReaders.Put(reader)
	content, err := reader.readBlock(t, t.findBlock(key))
	if err != nil {
		return buffer, false, err
	}
	reader.decoder.Init(t.keySchema, content)
	// Only an older entry of a key can have its value in another block.
	reader.entries.InitOnce(t.keySchema, pebble.DefaultComparer, nil)
	if err := reader.entries.Init(&reader.decoder, block.NoTransforms); err != nil {
		return buffer, false, err
	}
	entry := reader.entries.SeekGE(key, 0)
	if entry == nil || !bytes.Equal(entry.K.UserKey, key) || entry.SeqNum() < deletedBefore {
		return buffer, deletedBefore != 0, nil
	}
	switch kind := entry.Kind(); kind {
	case pebble.InternalKeyKindSet, pebble.InternalKeyKindSetWithDelete:
		return append(buffer, entry.InPlaceValue()...), true, nil
	case pebble.InternalKeyKindDelete, pebble.InternalKeyKindDeleteSized:
		return buffer, true, nil
	default:
		return buffer, false, fmt.Errorf("%w: an entry of kind %s", errors.ErrUnsupported, kind)
	}
}

func (t *table) readFile(destination []byte, offset int64) error {
	t.fileLock.RLock()
	defer t.fileLock.RUnlock()
	if t.file == nil {
		return fs.ErrClosed
	}
	_, err := t.file.ReadAt(destination, offset)
	return err
}

// close waits for the reads in progress. Later ones fail.
func (t *table) close() error {
	t.fileLock.Lock()
	defer t.fileLock.Unlock()
	file := t.file
	t.file = nil
	return file.Close()
}

// blockReader holds the memory that the read of one block needs.
type blockReader struct {
	stored, decompressed []byte
	decoder              colblk.DataBlockDecoder
	entries              colblk.DataBlockIter
}

// Pebble's decoders need 8-byte alignment, which Go gives to large allocations.
const minBufferBytes = 32 << 10

var blockReaders = sync.Pool{New: func() any {
	return &blockReader{stored: make([]byte, minBufferBytes), decompressed: make([]byte, minBufferBytes)}
}}

func resizeBuffer(buffer []byte, size int) []byte { return slices.Grow(buffer[:0], size)[:size] }

// readBlock returns the verified content of a block, which is valid until the next call.
func (r *blockReader) readBlock(source *table, handle block.Handle) ([]byte, error) {
	r.stored = resizeBuffer(r.stored, int(handle.Length)+block.TrailerLen)
	if err := source.readFile(r.stored, int64(handle.Offset)); err != nil {
		return nil, err
	}
	if err := block.ValidateChecksum(source.checksumType, r.stored, handle); err != nil {
		return nil, err
	}
	content, compression := r.stored[:handle.Length], block.CompressionIndicator(r.stored[handle.Length])
	if compression == block.NoCompressionIndicator {
		return content, nil
	}
	size, err := block.DecompressedLen(compression, content)
	if err != nil {
		return nil, err
	}
	r.decompressed = resizeBuffer(r.decompressed, size)
	return r.decompressed, block.DecompressInto(compression, content, r.decompressed)
}
