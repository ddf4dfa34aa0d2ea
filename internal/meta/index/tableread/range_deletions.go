package tableread

import (
	"bytes"
	"context"
	"slices"
	"sort"
	"unsafe"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
)

// rangeDeletion hides the entries from start to before end that are older than sequence.
type rangeDeletion struct {
	start, end []byte
	sequence   pebble.SeqNum
}

// rangeDeletions are in key order, and do not overlap.
type rangeDeletions []rangeDeletion

func readRangeDeletions(reader *sstable.Reader) (deletions rangeDeletions, err error) {
	fragments, err := reader.NewRawRangeDelIter(context.Background(), sstable.NoFragmentTransforms, sstable.NoReadEnv)
	if err != nil || fragments == nil {
		return nil, err
	}
	defer fragments.Close()
	fragment, err := fragments.First()
	for ; fragment != nil; fragment, err = fragments.Next() {
		deletions = append(deletions,
			rangeDeletion{slices.Clone(fragment.Start), slices.Clone(fragment.End), fragment.LargestSeqNum()})
	}
	return deletions, err
}

// findSequence returns the sequence number of the newest deletion that includes key, or zero.
func (d rangeDeletions) findSequence(key []byte) pebble.SeqNum {
	position := sort.Search(len(d), func(i int) bool { return bytes.Compare(d[i].end, key) > 0 })
	if position == len(d) || bytes.Compare(d[position].start, key) > 0 {
		return 0
	}
	return d[position].sequence
}

func (d rangeDeletions) getMemoryBytes() (byteCount int) {
	for _, deletion := range d {
		byteCount += int(unsafe.Sizeof(deletion)) + cap(deletion.start) + cap(deletion.end)
	}
	return byteCount
}
