// Package maintenance plans the commands that the leader proposes by itself: clock steps, purges and expiries.
package maintenance

import (
	"time"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/query"
	"photostore/internal/meta/index/rows"
)

const (
	// RowsPerScanStep bounds the rows that one step reads from each table.
	RowsPerScanStep = 2000
	// VersionsPerScanStep is that bound for each shard of a lifecycle scan.
	VersionsPerScanStep = 20_000
	// usageStepInterval leaves most of the apply loop to clients while an upgraded index is counted.
	usageStepInterval = 50 * time.Millisecond
	// ExpiriesPerStep bounds the uploads and the versions that one step expires.
	ExpiriesPerStep = 200
	// scanPauseFactor makes a scan of a large table run for at most a fifth of the time.
	scanPauseFactor = 4
	maxScanPause    = 12 * time.Hour
)

// Planner decides the index's maintenance for one term of leadership. It starts no goroutine
// and is not safe for concurrent use.
type Planner struct {
	// ListSplitKeys returns sorted row keys that are spread over the whole index.
	ListSplitKeys func() ([][]byte, error)
	// ReadInParallel calls read for each index below count, with a clone of the view of the current PlanStep.
	ReadInParallel func(count int, read func(*query.View, int))
	// ErasureInterval separates the passes that remove deleted keys from the members' files.
	ErasureInterval time.Duration
	// LatestWallTime is the present indexcmd.Maintenance.LatestWallTime. That of the index may precede a long stop.
	LatestWallTime int64

	// uptimeOffset converts the time since leadership began into the cluster's uptime.
	uptimeOffset  time.Duration
	isStarted     bool
	isClockSent   bool
	nextUsageStep time.Duration

	sessions, uploads scanSchedule
	sessionCursor     []byte
	uploadCursor      []byte
	lifecycle         lifecycleScan
}

// PlanStep returns the next bounded step of maintenance. elapsed is the monotonic time since leadership
// began, and now the wall clock.
func (p *Planner) PlanStep(v *query.View, elapsed time.Duration, now time.Time) (steps []*indexcmd.Maintenance) {
	p.lifecycle.scannedCount = 0
	if v.Cluster == 0 {
		return nil
	}
	if clock := p.planClock(v, elapsed, now); clock != nil {
		steps = append(steps, &indexcmd.Maintenance{AdvanceClock: clock})
	}
	if v.ReadPurgeableRow(&v.Reader) != nil {
		steps = append(steps, &indexcmd.Maintenance{PurgeBlobs: true})
	}
	if v.Format >= model.Format2 && !v.IsUsageComplete && elapsed >= p.nextUsageStep {
		p.nextUsageStep = elapsed + usageStepInterval
		steps = append(steps, &indexcmd.Maintenance{CountUsage: true})
	}
	steps = append(steps, p.planChangeLog(v)...)
	p.sessions.runStep(v, elapsed, func() bool { return p.planSessions(v, &steps) })
	p.uploads.runStep(v, elapsed, func() bool { return p.planUploads(v, &steps) })
	// A restored index may have a lifecycle rule that was removed after the backup. A delete marker from a
	// cluster time that lags would let the version below it expire early.
	if !v.Settings.IsClosed && !v.IsClusterTimeLagging(p.LatestWallTime) {
		steps = append(steps, p.planLifecycle(v, elapsed)...)
	}
	return steps
}

// GetScannedCount returns the number of versions that the last step checked against lifecycle rules.
func (p *Planner) GetScannedCount() int { return p.lifecycle.scannedCount }

// RequestLifecycleScan makes a scan of the versions due at once, until one has ended that began at minIndex or later.
func (p *Planner) RequestLifecycleScan(minIndex model.LogIndex) {
	p.lifecycle.requestedIndex = minIndex
}

// GetLifecycleScanIndex returns the log index at which the last whole scan began, or zero.
func (p *Planner) GetLifecycleScanIndex() model.LogIndex { return p.lifecycle.finishedIndex }

// DiscardLifecycleScan follows a step that was not committed. The scans so far then do not count as whole.
func (p *Planner) DiscardLifecycleScan() { p.lifecycle.startIndex, p.lifecycle.finishedIndex = 0, 0 }

// planClock sends the first step of a term early, so that short terms advance the uptime too.
func (p *Planner) planClock(v *query.View, elapsed time.Duration, now time.Time) *indexcmd.AdvanceClock {
	if !p.isStarted || v.Uptime > p.uptimeOffset+elapsed {
		p.isStarted, p.uptimeOffset = true, v.Uptime-elapsed
	}
	uptime := p.uptimeOffset + elapsed
	isDue := !p.isClockSent || uptime-v.Uptime >= v.GetClockStep() ||
		uptime-v.GenerationStart >= v.GetGenerationInterval()
	if uptime == v.Uptime || !isDue {
		return nil
	}
	p.isClockSent = true
	return &indexcmd.AdvanceClock{Uptime: uptime, WallTime: now.UnixMilli()}
}

func (p *Planner) planSessions(v *query.View, steps *[]*indexcmd.Maintenance) (isFinished bool) {
	p.sessionCursor = scanStep(v, p.sessionCursor, rows.TableSession, rows.TableSession, func(key, value []byte) bool {
		// A session may have thousands of results, so a step drops only one.
		isExpired := v.DecodeSessionGeneration(value) < v.GetFloor()
		if isExpired {
			*steps = append(*steps, &indexcmd.Maintenance{DropSession: rows.DecodeNumber(key)})
		}
		return !isExpired
	})
	return p.sessionCursor == nil
}

func (p *Planner) planUploads(v *query.View, steps *[]*indexcmd.Maintenance) (isFinished bool) {
	uploadCount, blobCount := 0, 0
	isExpired := v.IsUploadExpired
	// No lifecycle rule runs in a closed cluster.
	if v.Settings.IsClosed {
		isExpired = v.IsUploadAbandoned
	}
	first, last := rows.TableUnlistedUpload, rows.TableUpload
	p.uploadCursor = scanStep(v, p.uploadCursor, first, last, func(_, value []byte) bool {
		if upload := rows.DecodeRecord[rows.Upload](&v.Reader, value); isExpired(upload) {
			*steps = append(*steps, &indexcmd.Maintenance{ExpireUpload: new(upload.GetRef())})
			uploadCount++
			blobCount += upload.BlobCount
		}
		return uploadCount < ExpiriesPerStep && blobCount < rows.BlobsPerPurge
	})
	return p.uploadCursor == nil
}

// scanStep visits up to RowsPerScanStep rows of the adjacent tables first to last, from cursor on,
// until visit returns false. It returns the next cursor. A nil cursor is the start and the end.
func scanStep(v *query.View, cursor []byte, first, last rows.Table, visit func(key, value []byte) bool) []byte {
	if cursor == nil {
		cursor = first.EncodePrefix()
	}
	rowCount := 0
	for key, value := range v.ScanRange(cursor, rows.ComputePrefixEnd(last.EncodePrefix())) {
		rowCount++
		if !visit(key, value) || rowCount == RowsPerScanStep {
			return rows.ComputeSuccessor(key)
		}
	}
	return nil
}

// scanSchedule repeats a scan that takes several steps, with a pause of at least one generation.
type scanSchedule struct {
	isRunning bool
	// startTime and endTime belong to the last scan, if isPausing. The pause is not stored, because the grace period
	// may change during it.
	startTime, endTime time.Duration
	isPausing          bool
}

func (s *scanSchedule) runStep(v *query.View, elapsed time.Duration, step func() (isFinished bool)) {
	if !s.isRunning {
		pause := max(v.GetGenerationInterval(), scanPauseFactor*(s.endTime-s.startTime))
		if s.isPausing && elapsed-s.endTime < min(pause, maxScanPause) {
			return
		}
		s.isRunning, s.startTime = true, elapsed
	}
	if step() {
		s.isRunning, s.isPausing, s.endTime = false, true, elapsed
	}
}
