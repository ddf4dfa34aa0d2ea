package datanode

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/wire"
	"photostore/internal/data/logtail"
)

var errLogDirectoryFull = errors.New("the SSD has no space for the tail file")

// FindEvacuationCause returns why a tail file should leave its log directory, or nil.
func FindEvacuationCause(status logtail.Status) error {
	if status.LacksSpace {
		return cmp.Or(findTailFailure(status), errLogDirectoryFull)
	}
	return findTailFailure(status)
}

// PermitsEvacuation reports whether the outcome of a heartbeat shows that nobody needs what an evacuation gives up.
// Until then the SSD may return, and a restore or a cold start may depend on its file.
//
// A leader whose term is confirmed has every entry, and needs no former tail file. One that waits for a cold start has
// the entries too, as far as anyone can tell, but needs the file's ID.
//
// It needs model.Format6, because release 0.5.0 would answer from the SSD's outdated file. A node may not know the
// format during a cold start, whose leader therefore gives its reason only from that format on.
func PermitsEvacuation(status logtail.Status, format model.Format, heartbeatErr error) bool {
	if heartbeatErr == nil || strings.Contains(heartbeatErr.Error(), wire.WriteQuorumReason) {
		return format >= model.Format6
	}
	return status.ID != 0 && (format == 0 || format >= model.Format6) &&
		strings.Contains(heartbeatErr.Error(), wire.RollbackCheckReason)
}

// observeHeartbeat does not wait for a disk.
func (s *tailServer) observeHeartbeat(format model.Format, err error) {
	file := s.file.Load()
	if status := file.GetStatus(); file.isInLogDirectory && FindEvacuationCause(status) != nil &&
		PermitsEvacuation(status, format, err) {
		select {
		case s.evacuationRequests <- struct{}{}:
		default:
		}
	}
}

// salvageFrames waits for logtail.Tail.SalvageFrames unless the SSD hangs. It fails only when ctx ends.
func salvageFrames(ctx context.Context, file *tailFile) error {
	var done chan struct{}
	for file.GetStatus().BusyTime < hungDuration {
		if done == nil {
			done = make(chan struct{})
			go func() {
				defer close(done)
				file.SalvageFrames()
			}()
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-done:
			return nil
		case <-time.After(sampleInterval):
		}
	}
	return nil
}

// evacuateFile replaces file by one on the data disk when observeHeartbeat requests it. It returns nil when ctx ends.
func (s *tailServer) evacuateFile(ctx context.Context, file *tailFile) *tailFile {
	errorLog := rate.Sometimes{Interval: errorLogInterval}
	// cause stays set after a failed attempt, because file answers nothing more.
	var cause error
	for {
		if cause == nil {
			select {
			case <-ctx.Done():
				return nil
			case <-s.evacuationRequests:
			}
		}
		// The delay also keeps a pause of the process from being taken for a hung SSD.
		if (cause != nil || file.GetStatus().Failure == nil) && wait.Sleep(ctx, sampleInterval) != nil {
			return nil
		}
		if s.node.store.GetUsage().Failure != nil {
			continue
		}
		if cause = cmp.Or(cause, FindEvacuationCause(file.GetStatus())); cause == nil {
			continue
		}
		if salvageFrames(ctx, file) != nil {
			return nil
		}
		next, err := file.Evacuate(s.diskOptions)
		if err == nil {
			s.node.logger.Error("the recovery log's tail file has moved from --log-dir to the data disk; "+
				"restart the node when the SSD works", "cause", cause)
			s.setFile(tailFile{Tail: next, logDirectoryError: cause})
			return s.file.Load()
		}
		errorLog.Do(func() { s.node.logger.Error("cannot move the tail file to the data disk", "error", err) })
	}
}
