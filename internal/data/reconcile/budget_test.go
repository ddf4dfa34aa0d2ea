package reconcile

import (
	"log/slog"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
)

func TestShareFollowsTheForegroundLatency(t *testing.T) {
	budget, now := NewBudget(), time.Unix(1e9, 0)
	observe := func(count int, sample ForegroundSample, isWorking bool) {
		for range count {
			if isWorking {
				budget.ChargeServing(now, now, 1)
			}
			budget.ObserveForeground(sample)
		}
	}
	usual := ForegroundSample{ReadCount: 100, ReadLatency: 8 * time.Millisecond}
	observe(30, usual, false)
	observe(10, usual, true)
	require.Equal(t, maxShare, budget.GetShare(), "a disk that is always slow is not congested")

	observe(3, ForegroundSample{ReadCount: 100, ReadLatency: 20 * time.Millisecond}, true)
	require.Equal(t, minShare, budget.GetShare())
	observe(10, usual, true)
	require.Equal(t, maxShare, budget.GetShare())
	observe(1, ForegroundSample{WriteCount: 100, WriteLatency: 2 * slowWriteLatency}, true)
	require.Equal(t, maxShare/2, budget.GetShare())
	observe(2, ForegroundSample{}, true)
	require.Equal(t, 1.0, budget.GetShare())
}

func TestRestIsProportionalToWork(t *testing.T) {
	budget, start := NewBudget(), time.Unix(1e9, 0)
	end := start.Add(100 * time.Millisecond)
	budget.ChargeServing(start, end, 1000)
	require.Equal(t, 100*time.Millisecond, budget.GetServingDelay(end))
}

func TestRestUnderACapEndsWithThatCap(t *testing.T) {
	budget, now := NewBudget(), time.Unix(1e9, 0)
	budget.SetLimits(model.Settings{BackgroundBytesPerSecond: 1 << 10})
	budget.ChargeServing(now, now, 8<<20)
	require.Equal(t, 8192*time.Second, budget.GetServingDelay(now))

	budget.SetLimits(model.Settings{BackgroundBytesPerSecond: 8 << 20})
	require.Zero(t, budget.GetServingDelay(now))
	budget.ChargeServing(now, now, 8<<20)
	require.Equal(t, time.Second, budget.GetServingDelay(now))
}

func runMaintainer(f *fixture, maintainer *Maintainer, duration time.Duration) {
	for end := f.now.Add(duration); f.now.Before(end); {
		f.now = f.now.Add(maintainer.Step())
	}
}

func newTestMaintainer(f *fixture) *Maintainer {
	return NewMaintainer(MaintainerConfig{
		Store: f.getNode(1).store, Budget: NewBudget(), ScrubInterval: time.Hour,
		Clock: func() time.Time { return f.now }, Logger: slog.New(slog.DiscardHandler),
	})
}

func TestScrubTakesItsIntervalAndFindsCorruption(t *testing.T) {
	f := newFixture(t, 2)
	refs := f.writeBlobs(200, 4000)
	f.corruptBlob(1, refs[7])
	maintainer := newTestMaintainer(f)
	runMaintainer(f, maintainer, 20*time.Minute)
	require.Zero(t, testutil.ToFloat64(maintainer.scrubPasses))
	runMaintainer(f, maintainer, 40*time.Minute)
	require.EqualValues(t, 1, testutil.ToFloat64(maintainer.scrubPasses))
	f.runFor(time.Second)
	f.requireConverged()
}

func TestRequestedScrubRunsAtOnceUnlessPaused(t *testing.T) {
	f := newFixture(t, 2)
	f.corruptBlob(1, f.writeBlobs(200, 4000)[7])
	maintainer := newTestMaintainer(f)
	maintainer.Budget.SetLimits(model.Settings{BackgroundPaused: true})
	maintainer.RequestScrub()
	runMaintainer(f, maintainer, time.Minute)
	require.Zero(t, testutil.ToFloat64(maintainer.scrubbedBytes))

	maintainer.Budget.SetLimits(model.Settings{})
	runMaintainer(f, maintainer, time.Second)
	require.EqualValues(t, 1, f.getNode(1).store.Usage().CorruptBlobs)
}

func TestPauseDoesNotDelayErasure(t *testing.T) {
	f := newFixture(t, 2)
	ref, node := f.writeBlobs(20, 4000)[7], f.getNode(1)
	maintainer := newTestMaintainer(f)
	maintainer.Budget.SetLimits(model.Settings{BackgroundPaused: true})
	runMaintainer(f, maintainer, time.Second)
	require.NoError(t, node.store.Delete(ref.ID))
	runMaintainer(f, maintainer, erasureInterval+maintenanceInterval)
	segment, err := node.fs.UnsafeGetFileDataBuffer("data/0000000001.segment")
	require.NoError(t, err)
	require.NotContains(t, string(segment), ref.ID.String())
}
