package index

import (
	"time"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
)

const (
	// rowsPerScanStep bounds the rows that one Plan reads from each table.
	rowsPerScanStep = 2000
	// versionsPerScanStep is that bound for lifecycle rules. A scan that finds nothing takes eight steps
	// a second, and so 3.5 hours for two billion versions.
	versionsPerScanStep = 20_000
	// usageStepInterval leaves most of the apply loop to clients while an upgraded index is counted.
	usageStepInterval = 50 * time.Millisecond
	// expiriesPerStep bounds the uploads and the versions that one Plan expires.
	expiriesPerStep = 200
	// scanPauseFactor makes a scan of a large table run for at most a fifth of the time.
	scanPauseFactor = 4
	maxScanPause    = 12 * time.Hour
)

// MaintenancePlanner decides the index's maintenance for one term of leadership. It starts no goroutine
// and is not safe for concurrent use.
type MaintenancePlanner struct {
	index *Index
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

// NewMaintenancePlanner returns the MaintenancePlanner of a member that has just become the leader.
func NewMaintenancePlanner(index *Index) *MaintenancePlanner {
	return &MaintenancePlanner{index: index}
}

// Plan returns the next bounded step of maintenance. The caller commits the commands as one batch
// and calls Plan again: at once if it returned any, and otherwise after about 100 ms. Commands
// that fail to commit are planned again later.
//
// elapsed is the monotonic time since leadership began, and now the wall clock.
func (h *MaintenancePlanner) Plan(elapsed time.Duration, now time.Time) []indexcmd.Command {
	var steps []*indexcmd.Maintenance
	err := h.index.readView(func(v *view) {
		if v.Cluster == 0 {
			return
		}
		if !h.isStarted {
			h.lifecycle.chooseStart(v, h.index.database)
		}
		if clock := h.planClock(v, elapsed, now); clock != nil {
			steps = append(steps, &indexcmd.Maintenance{AdvanceClock: clock})
		}
		if v.readPurgeableRow(&v.rowReader) != nil {
			steps = append(steps, &indexcmd.Maintenance{PurgeBlobs: true})
		}
		if v.Format >= model.Format2 && !v.IsUsageComplete && elapsed >= h.nextUsageStep {
			h.nextUsageStep = elapsed + usageStepInterval
			steps = append(steps, &indexcmd.Maintenance{CountUsage: true})
		}
		h.sessions.runStep(v, elapsed, func() bool { return h.planSessions(v, &steps) })
		h.uploads.runStep(v, elapsed, func() bool { return h.planUploads(v, &steps) })
		// A restored index may have a lifecycle rule that was removed after the backup.
		if !v.Settings.IsClosed {
			steps = append(steps, h.lifecycle.planStep(v, elapsed)...)
			h.index.metrics.scannedVersions.Add(float64(h.lifecycle.scannedCount))
		}
	})
	if err != nil {
		h.index.config.Logger.Error("plan maintenance", "error", err)
		return nil
	}
	var commands []indexcmd.Command
	for _, step := range steps {
		commands = append(commands, indexcmd.Command{Maintenance: step})
	}
	return commands
}

// planClock sends the first step of a term early, so that short terms advance the uptime too.
func (h *MaintenancePlanner) planClock(v *view, elapsed time.Duration, now time.Time) *indexcmd.AdvanceClock {
	if !h.isStarted || v.Uptime > h.uptimeOffset+elapsed {
		h.isStarted, h.uptimeOffset = true, v.Uptime-elapsed
	}
	uptime := h.uptimeOffset + elapsed
	isDue := !h.isClockSent || uptime-v.Uptime >= v.getClockStep() ||
		uptime-v.GenerationStart >= v.getGenerationInterval()
	if uptime == v.Uptime || !isDue {
		return nil
	}
	h.isClockSent = true
	return &indexcmd.AdvanceClock{Uptime: uptime, WallTime: now.UnixMilli()}
}

func (h *MaintenancePlanner) planSessions(v *view, steps *[]*indexcmd.Maintenance) (isFinished bool) {
	h.sessionCursor = v.scanStep(h.sessionCursor, tableSession, tableSession, func(key, value []byte) bool {
		// A session may have thousands of results, so a step drops only one.
		isExpired := v.decodeSessionGeneration(value) < v.getFloor()
		if isExpired {
			*steps = append(*steps, &indexcmd.Maintenance{DropSession: decodeNumber(key)})
		}
		return !isExpired
	})
	return h.sessionCursor == nil
}

func (h *MaintenancePlanner) planUploads(v *view, steps *[]*indexcmd.Maintenance) (isFinished bool) {
	uploadCount, blobCount := 0, 0
	h.uploadCursor = v.scanStep(h.uploadCursor, tableUnlistedUpload, tableUpload, func(_, value []byte) bool {
		if upload := decodeRecord[uploadRow](&v.rowReader, value); v.isUploadExpired(upload) {
			*steps = append(*steps, &indexcmd.Maintenance{ExpireUpload: new(upload.getRef())})
			uploadCount++
			blobCount += upload.BlobCount
		}
		return uploadCount < expiriesPerStep && blobCount < blobsPerPurge
	})
	return h.uploadCursor == nil
}

// scanStep visits up to rowsPerScanStep rows of the adjacent tables first to last, from cursor on,
// until visit returns false. It returns the next cursor. A nil cursor is the start and the end.
func (v *view) scanStep(cursor []byte, first, last table, visit func(key, value []byte) bool) []byte {
	if cursor == nil {
		cursor = first.encodePrefix()
	}
	rowCount := 0
	for key, value := range v.scanRange(cursor, computePrefixEnd(last.encodePrefix())) {
		rowCount++
		if !visit(key, value) || rowCount == rowsPerScanStep {
			return computeSuccessor(key)
		}
	}
	return nil
}

// scanSchedule repeats a scan that takes several steps, with a pause of at least one generation.
type scanSchedule struct {
	isRunning bool
	// startTime is when the running scan began, or when the next one is due.
	startTime time.Duration
}

func (s *scanSchedule) runStep(v *view, elapsed time.Duration, step func() (isFinished bool)) {
	if !s.isRunning {
		if elapsed < s.startTime {
			return
		}
		s.isRunning, s.startTime = true, elapsed
	}
	if step() {
		pause := max(v.getGenerationInterval(), scanPauseFactor*(elapsed-s.startTime))
		s.isRunning, s.startTime = false, elapsed+min(pause, maxScanPause)
	}
}
