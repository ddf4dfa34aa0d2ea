package blobstore

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/data/diskqueue"
	"photostore/internal/data/segment"
)

func TestFetchRunEndsAtALongGapOrAtItsLimit(t *testing.T) {
	const limitBytes, seekBytes = 4000, 1500
	newEntry := func(number segment.Number, offset, size uint32) segment.Entry {
		return segment.NewEntry(model.BlobRef{Size: size}, 0, segment.Address{Segment: number, Offset: offset})
	}
	for name, test := range map[string]struct {
		second        segment.Entry
		expectedCount int
	}{
		"short gap":                      {newEntry(1, 2000, 1000), 2},
		"long gap":                       {newEntry(1, 2800, 1000), 1},
		"other segment":                  {newEntry(2, 1100, 1000), 1},
		"over the limit":                 {newEntry(1, 2000, 9000), 1},
		"over the limit within one seek": {newEntry(1, 1100, 9000), 2},
	} {
		entries := []segment.Entry{newEntry(1, 0, 1000), test.second}
		require.Equal(t, test.expectedCount, countFetchRun(entries, limitBytes, seekBytes), name)
	}
}

func TestFetchJudgesEachBlobOfARunByItself(t *testing.T) {
	runOnEachFileSystem(t, func(t *testing.T, options Options) {
		const size, deletedIndex, corruptIndex, unlabeledIndex = 1000, 2, 4, 6
		store := openStore(t, options)
		blobs := putBlobs(t, store, newBlobGenerator(1), 10, size)
		require.NoError(t, store.Delete(blobs[deletedIndex].Ref.ID))
		flipRecordByte(t, store, blobs[corruptIndex].Ref.ID, segment.HeaderSize)
		flipRecordByte(t, store, blobs[unlabeledIndex].Ref.ID, blobs[unlabeledIndex].GetRecordSize()-1)
		blobs[0], blobs[9] = blobs[9], blobs[0]
		blobs[unlabeledIndex] = Blob{Ref: blobs[unlabeledIndex].Ref, Data: blobs[unlabeledIndex].Data}
		var refs []model.BlobRef
		for _, blob := range blobs {
			refs = append(refs, blob.Ref)
		}

		codes := map[int]model.Code{}
		store.FetchBlobs(t.Context(), diskqueue.Repair, refs, func(index int, blob Blob, err error) {
			require.NotContains(t, codes, index)
			if codes[index] = model.CodeOf(err); index != deletedIndex && index != corruptIndex {
				require.NoError(t, err)
				require.Equal(t, blobs[index], blob)
			}
		})
		require.Len(t, codes, len(refs))
		require.Equal(t, model.CodeBlobMissing, codes[deletedIndex])
		require.Equal(t, model.CodeBlobCorrupt, codes[corruptIndex])
		require.EqualValues(t, 2, store.GetUsage().CorruptBlobs)

		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		store.FetchBlobs(ctx, diskqueue.Repair, refs[:1],
			func(_ int, _ Blob, err error) { codes[0] = model.CodeOf(err) })
		require.Equal(t, model.CodeOverloaded, codes[0])
	})
}
