package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
)

func TestBlobFilterCoversTheCurrentGenerationAfterAStart(t *testing.T) {
	t.Parallel()
	const blobCount = 2048
	f := newFixture(t, 1)
	bucket := f.createBucket(model.Bucket{Name: "photos"})
	var commands []indexcmd.Command
	for range 2 {
		f.advanceTime(testGrace/4, testGrace/8)
		f.commitMany(blobCount, func(int) indexcmd.Command {
			commands = append(commands, f.buildPut(bucket, formatKey(len(commands))))
			return commands[len(commands)-1]
		})
	}
	require.NoError(t, f.Sync())
	require.NoError(t, f.Close())
	f.Index = openTestIndex(t, f.fs)
	f.requireRejection(model.CodeInvalidRequest, commands[len(commands)-1])

	for _, result := range f.applyBatch(f.buildBatch(commands...)).Results {
		require.Equal(t, model.CodeInvalidRequest, getCode(result.Error))
	}
	falsePositiveCount := 0
	for range blobCount {
		if f.applyCaches.MayContainBlob(f.drawBlob().ID) {
			falsePositiveCount++
		}
	}
	require.Less(t, falsePositiveCount, blobCount/100)
}
