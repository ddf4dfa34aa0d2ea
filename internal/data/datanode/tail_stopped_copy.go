package datanode

import (
	"cmp"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"photostore/internal/base/hungfs"
	"photostore/internal/cluster/model"
	"photostore/internal/data/logtail"
)

func (s *tailServer) getDataDirectory() logtail.DataDirectory {
	return logtail.DataDirectory{FS: s.diskOptions.FS, Path: s.diskOptions.Directory}
}

// saveStoppedCopy follows the last request of a clean stop. It needs model.Format6, because release 0.5.0 would leave
// the copy to become outdated. format is zero if the node has reached no leader since its start.
func (s *tailServer) saveStoppedCopy(format model.Format) {
	file := s.file.Load()
	if status := file.GetStatus(); !file.isInLogDirectory || FindEvacuationCause(status) != nil ||
		s.node.store.GetUsage().Failure != nil || (format < model.Format6 && !s.hadStoppedCopy) {
		return
	}
	if err := s.getDataDirectory().SaveStoppedCopy(file.Tail); err != nil {
		s.node.logger.Warn("cannot copy the tail file to the data disk; keep the SSD of --log-dir", "error", err)
	}
}

// resolveStoppedCopy precedes the opening of the tail file in logDirectory, which may be empty. It uses the copy only
// if that file is certainly absent or outranked, because the data disk may have been rolled back to an earlier stop.
func (s *tailServer) resolveStoppedCopy(logDirectory string) error {
	data := s.getDataDirectory()
	if s.hadStoppedCopy = data.HasStoppedCopy(); s.node.logDirectory.Failure != nil {
		return nil // The SSD's file gets no record before the next start, so the copy stays current.
	}
	if s.hadStoppedCopy {
		isNeeded, err := hungfs.Run(s.node.logFS, func(view vfs.FS) (bool, error) {
			return logtail.DataDirectory{FS: view, Path: data.Path}.NeedsStoppedCopy(cmp.Or(logDirectory, data.Path))
		}, nil)
		if err == nil && isNeeded {
			s.node.logger.Warn("--log-dir lacks the current tail file; continuing with the copy from the last stop")
			if err := data.AdoptStoppedCopy(); err != nil {
				return errors.Join(err, data.RemoveStoppedCopy())
			}
		}
	}
	return data.RemoveStoppedCopy()
}
