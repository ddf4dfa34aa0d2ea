package mirror

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
)

const (
	reportInterval      = time.Second
	progressLogInterval = 5 * time.Second
)

// runReports stores the mirror's progress in the source's index, where the status finds it.
func (m *mirror) runReports(ctx context.Context) error {
	progressLog, wasScanning := rate.Sometimes{Interval: progressLogInterval}, false
	for {
		if err := m.endAcceptedHold(); err != nil {
			return err
		}
		report, err := m.buildReport()
		if err != nil {
			return err
		}
		if report.IsScanning {
			report.ObjectCount = max(report.ScannedCount, m.countObjects(ctx))
			progressLog.Do(func() {
				m.Logger.Info("comparing and copying", "done", report.ScannedCount, "objects", report.ObjectCount)
			})
		} else if wasScanning {
			m.Logger.Info("compared every key", "failed", report.FailedCount, "held", report.HeldCount)
		}
		wasScanning = report.IsScanning
		// Without a report, the status shows the mirror as down. The follower logs an unreachable source.
		if refusal, isRefused := errors.AsType[configurationError](m.commitReport(ctx, report)); isRefused {
			return refusal
		}
		if err := wait.Sleep(ctx, reportInterval); err != nil {
			return err
		}
	}
}

// registerTargets stores the first report of this process. addedTargets has the buckets that the queue lacks.
func (m *mirror) registerTargets(
	ctx context.Context, sources map[string]*model.Bucket, addedTargets map[string]bool,
) error {
	report, err := m.buildReport()
	if err != nil {
		return err
	}
	if len(addedTargets) > 0 || report.IsScanning {
		report.IsScanning, report.CurrentAt = true, findOldestCreation(sources)
	}
	if len(addedTargets) > 0 {
		report.ErasedUntil = 0
	}
	return m.repeatUntilSuccess(ctx, func() error { return m.commitReport(ctx, report) })
}

// commitReport returns a configurationError if the source refuses the mirror's name or buckets.
func (m *mirror) commitReport(ctx context.Context, report model.MirrorReport) error {
	result, err := m.Index.Commit(ctx,
		indexcmd.Command{UpdateMirror: &indexcmd.UpdateMirror{Report: report, UsesSourceClock: true}})
	if err == nil {
		return m.readSourceClock(ctx, result.ModifiedAt)
	}
	if code := model.CodeOf(err); code == model.CodeInvalidRequest || code == model.CodeInvalidArgument {
		return configurationError{err}
	}
	return err
}

// readSourceClock takes the time in the result of a report, which only a source of model.Format4 gives.
func (m *mirror) readSourceClock(ctx context.Context, reportTime int64) error {
	if reportTime != 0 {
		return m.queue.recordSourceClock(&model.ClusterClock{Time: reportTime})
	}
	result, _, err := m.Index.Query(ctx, indexquery.Query{Clock: true})
	if err != nil {
		return err
	}
	return m.queue.recordSourceClock(result.Clock)
}

func (m *mirror) buildReport() (model.MirrorReport, error) {
	oldestChange, err := m.queue.findOldestChange()
	stored, counts, isComparing, comparisonErr := m.queue.readComparison()
	if stored.hasUnfinishedScan(counts) {
		oldestChange = min(oldestChange, stored.ScanCoversAfter)
	}
	if counts.failures.overloadedKeyCount > 0 {
		if counts.failures.oldestChange > stored.FollowedAt { // It is from before a reset of the cluster time.
			counts.failures.oldestChange -= stored.Clock.StepSize
		}
		oldestChange = min(oldestChange, counts.failures.oldestChange)
	}
	taskCounts := counts.TaskCounts
	report := model.MirrorReport{
		Name: m.Name, Destination: m.Destination.Endpoint, Directory: m.Directory, CurrentAt: oldestChange,
		PendingCount: taskCounts[laneChanges], FailedCount: counts.failures.keyCount,
		DelayedCount: counts.deletionCount, HeldCount: taskCounts[laneHeld], HoldReason: stored.HoldReason,
		IsScanning: isComparing, ErasedUntil: stored.ErasedUntil,
		RecheckCount: taskCounts[laneRechecks], ClockResetIndex: stored.Clock.ResetIndex,
	}
	for name, targetName := range m.Buckets {
		report.Buckets = append(report.Buckets, name+"="+targetName)
	}
	slices.Sort(report.Buckets)
	for _, bucket := range stored.Buckets {
		report.ScannedCount += bucket.Scan.ListedCount
	}
	report.ScannedCount = max(0, report.ScannedCount-taskCounts[laneScan])
	if last := m.lastFailure.Load(); last != nil && (report.FailedCount > 0 || time.Since(last.time) < errorLifetime) {
		words := strings.Fields(strings.ToValidUTF8(last.message, "?"))
		report.LastError = fmt.Sprintf("%.400s", strings.Join(words, " "))
	}
	return report, errors.Join(err, comparisonErr)
}

// countObjects returns zero if the source does not answer, since it only scales the progress.
func (m *mirror) countObjects(ctx context.Context) (count int64) {
	result, _, _ := m.Index.Query(ctx, indexquery.Query{BucketUsage: true})
	for _, usage := range result.BucketUsage {
		if m.Buckets[usage.Name] != "" {
			count += usage.Objects
		}
	}
	return count
}
