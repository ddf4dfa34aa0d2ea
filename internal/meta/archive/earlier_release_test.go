package archive

import (
	"fmt"
	"log/slog"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/test/knownbug"
)

func TestKnownBugSlowClockOfAnEarlierReleaseExpiresABackup(t *testing.T) {
	// An earlier release records its host's clock as the only date.
	checkRetention := func(clockOffset time.Duration) error {
		f := newFixture(t, 7)
		f.runSeconds(4)
		f.addCheckpoint()
		checkpoints := loadChain(f.directory, 1).checkpoints
		f.setCheckpointDates(checkpoints[0], time.Now().Add(-time.Hour), time.Time{})
		f.setCheckpointDates(checkpoints[1], time.Now().Add(clockOffset), time.Time{})
		archiver := follower{FollowConfig: FollowConfig{
			Directory: f.directory, Logger: slog.New(slog.DiscardHandler), Retention: 24 * time.Hour,
			Writer: BackupWriter{Clock: newTestClock(0)},
		}}
		archiver.applyRetention(t.Context())
		if _, err := os.Stat(checkpoints[0].directory); err != nil {
			return fmt.Errorf("a retention of 24 hours has removed a backup that is an hour old: %w", err)
		}
		return nil
	}
	require.NoError(t, checkRetention(0))
	knownbug.ExpectFailure(t, checkRetention(-3*24*time.Hour))
}
