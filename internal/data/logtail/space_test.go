package logtail

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/wire"
)

func (f *fixture) runMaintenance() {
	for f.Maintain() {
		continue
	}
}

func TestFullDiskRefusesFramesUntilASegmentCoversTheOldest(t *testing.T) {
	f := newFixture(t, MaxSizeBytes)
	initial := f.GetStatus()
	f.injectError = func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWriteAt && operation.Offset >= initial.SizeBytes {
			return syscall.ENOSPC
		}
		return nil
	}
	var acknowledged []uint64
	for index := uint64(1); index <= 100; index++ {
		if _, err := f.tryAppend(buildFrame(1, index, 0, 5000)); err != nil {
			require.Equal(t, model.CodeDiskFull, model.CodeOf(err))
		} else {
			acknowledged = append(acknowledged, index)
		}
		f.Maintain()
	}
	require.Equal(t, acknowledged, f.listIndexes(0))
	require.True(t, f.seal(2).Space.IsDiskFull, "a full file still takes a promise")

	f.reopen()
	request := &wire.AppendFrameRequest{Tail: initial.ID, Frame: buildFrame(2, 101, 6, 5000)}
	_, err := f.Append(request)
	require.Equal(t, model.CodeDiskFull, model.CodeOf(err), "no stored frame names the segment yet")
	require.Equal(t, acknowledged, f.listIndexes(0))

	request.CoveredIndex = 6
	_, err = f.Append(request)
	require.NoError(t, err)
	require.Equal(t, append(acknowledged[6:], 101), f.listIndexes(0))
	require.False(t, f.GetStatus().LacksSpace)
}

func TestFileGrowsOnlyForUncoveredFramesAndUpToItsLimit(t *testing.T) {
	const maxSizeBytes, frameCount = 8 * initialPageCount * pageSize, 3 * initialPageCount
	f := newFixture(t, maxSizeBytes)
	for index := uint64(1); index <= frameCount; index++ {
		f.appendFrame(1, index, index-1, pageSize)
		f.Maintain()
	}
	require.EqualValues(t, initialPageCount*pageSize, f.GetStatus().SizeBytes)
	for index := uint64(1); index <= frameCount; index++ {
		f.appendFrame(1, frameCount+index, frameCount, pageSize)
		f.Maintain()
	}
	require.EqualValues(t, maxSizeBytes, f.GetStatus().SizeBytes)
}

func TestOnlyALogNodeAllocatesSpareBytes(t *testing.T) {
	f := newFixture(t, MaxSizeBytes)
	f.options.SpareBytes = 1 << 20
	f.runMaintenance()
	require.EqualValues(t, initialPageCount*pageSize, f.GetStatus().SizeBytes)
	f.appendFrame(1, 1, 0, 100)
	require.True(t, f.GetStatus().NeedsGrowth)
	f.runMaintenance()
	space := f.seal(0).Space
	require.GreaterOrEqual(t, space.SizeBytes-space.UsedBytes, f.options.SpareBytes)
}

func TestFileExceedsItsLimitInsteadOfDroppingFramesAndShrinksAgain(t *testing.T) {
	const maxSizeBytes, frameCount = 2 * initialPageCount * pageSize, 4 * initialPageCount
	for failureAt, isShrunk := 0, false; !isShrunk; failureAt++ {
		f := newFixture(t, maxSizeBytes)
		id := f.GetStatus().ID
		for index := uint64(1); index <= frameCount; index++ {
			require.Less(t, f.appendFrame(1, index, 0, 100).UncoveredShare, 1.0)
		}
		f.runMaintenance()
		require.Len(t, f.listIndexes(0), frameCount)
		require.EqualValues(t, maxSizeBytes, f.seal(0).Space.SizeBytes)

		f.appendFrame(1, frameCount+1, frameCount-1, 10_000)
		remainingCount := failureAt
		f.injectError = func(errorfs.Op) error {
			if remainingCount--; remainingCount < 0 {
				return errorfs.ErrInjected
			}
			return nil
		}
		f.runMaintenance()
		isShrunk, f.injectError = remainingCount >= 0, nil
		expected := []uint64{frameCount, frameCount + 1}
		if isShrunk {
			require.LessOrEqual(t, f.GetStatus().SizeBytes, int64(maxSizeBytes))
			f.appendFrame(1, frameCount+2, frameCount-1, 100)
			expected = append(expected, frameCount+2)
			require.Equal(t, expected, f.listIndexes(0))
		}
		f.files = f.files.CrashClone(vfs.CrashCloneCfg{})
		f.reopen()
		require.Equal(t, id, f.GetStatus().ID)
		require.Equal(t, expected, f.listIndexes(0))
	}
}
