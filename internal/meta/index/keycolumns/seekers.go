package keycolumns

import (
	"bytes"
	"math"
	"sort"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/sstable/colblk"

	"photostore/internal/meta/index/textpack"
)

// Pebble keeps a block's seeker in an array of bytes beside the block, so a seeker may point only into that block.
// The last of those bytes is the type of the first column.
const columnTypeOffset = colblk.KeySeekerMetadataSize - 1

// These fail to compile if a seeker overlaps the column type.
const (
	_ = columnTypeOffset - unsafe.Sizeof(packedSeeker{})
	_ = columnTypeOffset - unsafe.Sizeof(prefixSeeker{})
)

func initializeSeeker(metadata *colblk.KeySeekerMetadata, block *colblk.DataBlockDecoder) {
	// The write barrier would take former bytes for pointers.
	clear(metadata[:])
	columns := block.BlockDecoder()
	metadata[columnTypeOffset] = byte(columns.DataType(0))
	switch seeker := getSeeker(metadata).(type) {
	case *packedSeeker:
		seeker.sharedSizes, seeker.remainders = columns.Uints(0), columns.RawBytes(1)
	case *prefixSeeker:
		seeker.keys = columns.PrefixBytes(0)
	}
}

func getSeeker(metadata *colblk.KeySeekerMetadata) colblk.KeySeeker {
	if colblk.DataType(metadata[columnTypeOffset]) == colblk.DataTypeUint {
		return (*packedSeeker)(unsafe.Pointer(metadata))
	}
	return (*prefixSeeker)(unsafe.Pointer(metadata))
}

// withoutSuffixes completes a colblk.KeySeeker. With Pebble's default comparer, a key has no suffix.
type withoutSuffixes struct{}

func (withoutSuffixes) MaterializeUserKeyWithSyntheticSuffix(*colblk.PrefixBytesIter, []byte, int, int) []byte {
	panic("a table of the index has a synthetic suffix, which only the ingestion of external files sets")
}

// prefixSeeker reads Pebble's default columns, whose own seeker leaves no room for the column type.
type prefixSeeker struct {
	withoutSuffixes
	keys colblk.PrefixBytes
}

func (s *prefixSeeker) IsLowerBound(key, _ []byte) bool {
	return bytes.Compare(s.keys.UnsafeFirstSlice(), key) >= 0
}

func (s *prefixSeeker) SeekGE(key []byte, _ int, _ int8) (row int, isEqual bool) {
	return s.keys.Search(key)
}

func (s *prefixSeeker) MaterializeUserKey(iterator *colblk.PrefixBytesIter, previousRow, row int) []byte {
	if row == previousRow+1 && previousRow >= 0 {
		s.keys.SetNext(iterator)
	} else {
		s.keys.SetAt(iterator, row)
	}
	return iterator.Buf
}

// packedSeeker reads the columns of a packedWriter.
type packedSeeker struct {
	withoutSuffixes
	sharedSizes colblk.UnsafeUints
	remainders  colblk.RawBytes
}

// stackKeySize bytes of a key are decoded without an allocation.
const stackKeySize = 256

// decodeKey overwrites previous, which begins with the bytes that row shares with its predecessor.
func (s *packedSeeker) decodeKey(previous []byte, row int) []byte {
	key, err := textpack.AppendText(previous[:s.sharedSizes.At(row)], s.remainders.At(row), nil)
	if err != nil {
		panic(err) // The block's checksum has been verified.
	}
	return key
}

func (s *packedSeeker) IsLowerBound(key, _ []byte) bool {
	return s.remainders.Slices() == 0 || bytes.Compare(s.decodeKey(make([]byte, 0, stackKeySize), 0), key) >= 0
}

func (s *packedSeeker) SeekGE(key []byte, _ int, _ int8) (row int, isEqual bool) {
	rowCount, buffer := s.remainders.Slices(), make([]byte, 0, stackKeySize)
	// The rows of one key can span restarts, so the scan begins at the last restart before the key.
	restart := sort.Search((rowCount-1)/restartInterval, func(i int) bool {
		return bytes.Compare(s.decodeKey(buffer, (i+1)*restartInterval), key) >= 0
	})
	current := buffer
	for row = restart * restartInterval; row < rowCount; row++ {
		current = s.decodeKey(current, row)
		if order := bytes.Compare(current, key); order >= 0 {
			return row, order == 0
		}
	}
	return rowCount, false
}

func (s *packedSeeker) MaterializeUserKey(iterator *colblk.PrefixBytesIter, previousRow, row int) []byte {
	next := row - row%restartInterval
	if previousRow >= next && previousRow <= row {
		next = previousRow + 1
	}
	// A row contributes nothing if a later one shares no more with its predecessor, so most need no decoding.
	var contributors [restartInterval]int
	contributorCount, minSharedSize := 0, uint64(math.MaxUint64)
	for candidate := row; candidate >= next; candidate-- {
		if sharedSize := s.sharedSizes.At(candidate); sharedSize < minSharedSize {
			contributors[contributorCount], minSharedSize = candidate, sharedSize
			contributorCount++
		}
	}
	for i := contributorCount - 1; i >= 0; i-- {
		iterator.Buf = s.decodeKey(iterator.Buf, contributors[i])
	}
	return iterator.Buf
}
