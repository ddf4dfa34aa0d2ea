package segment

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
)

// FuzzScanSegment overwrites part of a valid segment and truncates it. The scan must return every
// intact record, and no other record as valid.
func FuzzScanSegment(f *testing.F) {
	var intact []byte
	var entries []Entry
	source := rand.NewChaCha8([32]byte{8})
	for _, size := range []int{10, 0, 300, 41, 1000} {
		blob := Blob{Bucket: "photos", Key: "a.jpg", Descriptor: make([]byte, size%3), Data: make([]byte, size)}
		_, _ = source.Read(blob.Data)
		blob.Ref = model.BlobRef{Size: uint32(size), CRC: model.ComputeCRC(blob.Data)}
		_, _ = source.Read(blob.Ref.ID[:])
		address := Address{Disk: 5, Segment: 3, Offset: uint32(len(intact))}
		e := NewEntry(blob.Ref, blob.GetLabelSize(), address)
		record := make([]byte, e.GetRecordSize())
		EncodeRecord(record, &blob, nil, address, 0)
		intact, entries = append(append(intact, record...), make([]byte, size%7)...), append(entries, e)
	}
	f.Add([]byte{}, uint16(0), uint16(0))
	f.Add([]byte(recordMagic), uint16(100), uint16(9))
	f.Add(intact[:200], uint16(170), uint16(500))
	f.Fuzz(func(t *testing.T, patch []byte, patchOffset, truncatedBytes uint16) {
		content := slices.Clone(intact)
		copy(content[int(patchOffset)%len(content):], patch)
		content = content[:len(content)-int(truncatedBytes)%(len(content)+1)]
		expected := slices.DeleteFunc(slices.Clone(entries), func(e Entry) bool {
			end := e.GetEndOffset()
			return end > int64(len(content)) || !bytes.Equal(content[e.Offset:end], intact[e.Offset:end])
		})
		actual, err := Scan(bytes.NewReader(content), int64(len(content)), Address{Disk: 5, Segment: 3})
		require.NoError(t, err)
		require.ElementsMatch(t, expected, slices.DeleteFunc(actual, Entry.IsCorrupt))

		require.Len(t, DecodeIndexFile(nil, 3, patch), len(patch)/indexEntrySize)
		remaining, _ := ApplyDeletions(slices.Clone(entries), patch)
		require.Subset(t, entries, remaining)
	})
}
