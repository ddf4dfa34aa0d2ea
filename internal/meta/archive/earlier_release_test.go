package archive

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSingleDateOfAnEarlierReleaseExpiresNothing(t *testing.T) {
	f := newFixture(t, 7)
	for range 2 {
		f.runSeconds(4)
		f.addCheckpoint()
	}
	checkpoints, oldDate := loadChain(f.directory, 1).checkpoints, time.Now().Add(-3*24*time.Hour)
	f.setCheckpointDates(checkpoints[0], time.Now().Add(-time.Hour), time.Time{})
	f.setCheckpointDates(checkpoints[1], oldDate, time.Time{}) // The host's clock was slow.
	f.setCheckpointDates(checkpoints[2], time.Now(), time.Now())
	archiver := follower{FollowConfig: FollowConfig{
		Directory: f.directory, Logger: slog.New(slog.DiscardHandler), Retention: 24 * time.Hour,
		Writer: BackupWriter{Clock: newTestClock(0)},
	}}
	archiver.applyRetention(t.Context())
	require.Len(t, loadChain(f.directory, 1).checkpoints, 3)

	f.setCheckpointDates(checkpoints[2], oldDate, oldDate)
	archiver.applyRetention(t.Context())
	require.Len(t, loadChain(f.directory, 1).checkpoints, 1)
}
