package blobstore

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestVerifiedSinceIsTheStartOfTheLastCompletePassAcrossRestarts(t *testing.T) {
	t.Parallel()
	fs := vfs.NewMem()
	store := openStore(t, Options{FS: fs})
	putBlobs(t, store, newBlobGenerator(3), 320, 100)
	var now, previousStart int64
	for range 2 {
		start := now + 1
		for isDone := false; !isDone; {
			require.Equal(t, previousStart, store.GetVerifiedSince())
			now++
			store.DateScrubPass(time.Unix(now, 0))
			progress, err := store.ScrubStep()
			require.NoError(t, err)
			isDone = progress.Done
		}
		require.NoError(t, store.Close())
		store = openStore(t, Options{FS: fs})
		require.Equal(t, start, store.GetVerifiedSince())
		previousStart = start
	}
}
