package metanode

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPassUnderAFastClockProvesNoLaterErasure(t *testing.T) {
	now := time.UnixMilli(1_800_000_000_000)
	var progress erasureProgress
	runPass := func(startedAt time.Time) {
		progress.PreviousStart, progress.Start = progress.Start, erasureMark{Time: startedAt, AppliedUntil: startedAt}
		progress.recordCompletePass(startedAt, 0)
	}
	for _, offset := range []time.Duration{-time.Hour, time.Hour, 2 * time.Hour} {
		runPass(now.Add(offset))
	}
	progress.forgetFutureTimes(now)
	runPass(now)
	var erasedUntil int64
	for _, pass := range progress.Passes {
		erasedUntil = max(erasedUntil, pass.ErasedUntil)
	}
	require.Equal(t, now.Add(-time.Hour).UnixMilli(), erasedUntil)
}
