package archive

import (
	"encoding/json"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
)

func getTestCutoff(milliseconds int) retentionCutoff {
	return retentionCutoff{getTestTime(milliseconds), getTestTime(milliseconds)}
}

func newTestClock(offset time.Duration) *Clock {
	var clock Clock
	clock.lastReading.Store(&clockReading{time.Now().Add(offset).Round(0), time.Now()})
	return &clock
}

func (f *fixture) setCheckpointDates(stored storedCheckpoint, clusterTime, hostTime time.Time) {
	manifest, err := readManifest(stored.directory)
	require.NoError(f.t, err)
	manifest.CreatedAt, manifest.HostTime = clusterTime, hostTime
	encoded, err := json.Marshal(manifest)
	require.NoError(f.t, err)
	require.NoError(f.t, os.WriteFile(filepath.Join(stored.directory, backupManifestName), encoded, fileMode))
	require.NoError(f.t, os.Remove(filepath.Join(stored.directory, checksumsRecordName)))
	require.NoError(f.t, writeChecksums(f.t.Context(), stored.directory))
}

func TestRetentionNeedsTheClusterTimeAndTheHostsClock(t *testing.T) {
	const days = 3 * 24 * time.Hour
	for name, test := range map[string]struct {
		// The offsets are from this host's present time.
		clusterOffset, createdOffset, hostOffset time.Duration
		expectsRemoval                           bool
	}{
		"the host was slow":     {0, 0, -days, false},
		"the host is fast":      {-days, -days, -days, false},
		"the cluster was slow":  {0, -days, 0, false},
		"the cluster is fast":   {days, 0, 0, false},
		"both agree":            {0, -days, -days, true},
		"the host is long slow": {days, 0, -days, true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 7)
			f.runSeconds(4)
			f.addCheckpoint()
			checkpoints := loadChain(f.directory, 1).checkpoints
			f.setCheckpointDates(checkpoints[1], time.Now().Add(test.createdOffset), time.Now().Add(test.hostOffset))
			archiver := follower{FollowConfig: FollowConfig{
				Directory: f.directory, Logger: slog.New(slog.DiscardHandler), Retention: 24 * time.Hour,
				Writer: BackupWriter{Clock: newTestClock(test.clusterOffset)},
			}}
			archiver.applyRetention(t.Context())
			_, err := os.Stat(checkpoints[0].directory)
			require.Equal(t, test.expectsRemoval, os.IsNotExist(err))
		})
	}
}

func TestLowestLogIndexIgnoresTheDates(t *testing.T) {
	f := newFixture(t, 7)
	f.runSeconds(4)
	f.addCheckpoint()
	first, future := loadChain(f.directory, 1).checkpoints[0], time.Now().Add(time.Hour)
	f.setCheckpointDates(first, future, future)
	files, err := filepath.Glob(filepath.Join(first.directory, "index", "MANIFEST-*"))
	require.NoError(t, err)
	require.NoError(t, os.Chtimes(files[0], future, future))
	requireLowest := func(expectedPath string, expectedIndex model.LogIndex) {
		path, index, err := FindLowestLogIndex(f.directory)
		require.NoError(t, err)
		require.Equal(t, expectedPath, path)
		require.Equal(t, expectedIndex, index)
	}
	manifestPath := filepath.Join(first.directory, backupManifestName)
	requireLowest(manifestPath, 1)
	require.NoError(t, os.Remove(manifestPath))
	requireLowest(files[0], 0)
}

const testClockError = 30 * 24 * 3600 * 1000

func TestChainThatBeganBeforeABackwardStepCoversTheTimesAfterIt(t *testing.T) {
	f := newFixture(t, 7)
	f.writer.StartedAt = getTestTime(testClockError)
	f.runSeconds(4)
	f.requireRestoredIndex(5, getTestTime(2000))
}

func TestBackwardStepEndsTheSegment(t *testing.T) {
	f := newFixture(t, 7)
	f.followerClockError = testClockError
	f.runSeconds(1)
	f.followerClockError = 0
	f.runSeconds(1)
	require.Len(t, loadChain(f.directory, 1).segmentStarts, 2)
}
