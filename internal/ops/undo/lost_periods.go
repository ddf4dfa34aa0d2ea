package undo

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/ops/indexread"
)

func formatTime(milliseconds int64) string {
	return time.UnixMilli(milliseconds).UTC().Format(time.RFC3339Nano)
}

// checkLostPeriods fails if a restore that accepted a loss has dropped the changes around u.Time. The index then has
// the state of the backup for that time, which may show objects that were deleted or private.
func (u *undoer) checkLostPeriods(ctx context.Context) error {
	history, settings, state, err := indexread.ReadRestores(ctx, u.index)
	if err != nil {
		return err
	}
	end := findLostPeriodEnd(history.Points, settings, state.Lineage, u.Time.UnixMilli())
	if end == 0 {
		return nil
	}
	remedy := "finish the restore"
	if end != math.MaxInt64 {
		remedy = "give a time after " + formatTime(end) + " and after the changes that you repeated"
	}
	return fmt.Errorf("a restore has lost the changes around that time, so the undo could bring back deleted objects; "+
		"%s, or give --assume-no-lost-changes", remedy)
}

// findLostPeriodEnd returns the end of the lost period that has targetTime, or zero. It is math.MaxInt64 while that
// restore is unfinished. A period whose start or end was not recorded is as long as it can have been.
func findLostPeriodEnd(
	points []indexquery.RestorePoint, settings *model.Settings, lineage model.Lineage, targetTime int64,
) int64 {
	finishedAt := settings.GetRestoreFinishedAt()
	if settings.NeedsSalvage(lineage) {
		finishedAt = math.MaxInt64
	}
	for _, point := range slices.Backward(points) {
		start := cmp.Or(point.ForkTime, max(point.Time, point.MutationTime))
		if point.Kind == model.RestoreUnknown && point.ForkTime == 0 {
			start = 0
		}
		// A lineage is the time of its restore by the clock of one member, which may be slow.
		end := max(int64(lineage), cmp.Or(finishedAt, settings.Format4UpgradedAt))
		if start <= targetTime && targetTime < end {
			return end
		}
		lineage, finishedAt = point.Lineage, point.PreviousFinishedAt
	}
	return 0
}

// CheckClockResets fails if the cluster time may have been ahead at targetTime, so that it dated earlier writes later.
// An error that a reset has corrected counts for as long before the reset as it was large.
func CheckClockResets(clock *model.ClusterClock, targetTime int64) error {
	for _, reset := range clock.ClockResets {
		lead := reset.FormerTime - reset.Time
		if !reset.IsUpgrade && reset.Time-lead <= targetTime && targetTime < reset.Time {
			return fmt.Errorf("the cluster time was %v ahead until `photostore clock set` at %s, so earlier writes "+
				"may be dated too late; compare the time with the versions' dates, and give --ignore-clock",
				(time.Duration(lead) * time.Millisecond).Round(time.Second), formatTime(reset.Time))
		}
	}
	return nil
}
