package replica

import (
	"context"

	"photostore/internal/base/pebblewipe"
)

// EraseLog truncates the applied entries up to index, whatever the log's size, and does one step of
// a pass that removes them from the files. A member that still needs them gets a snapshot.
func (s *Storage) EraseLog(ctx context.Context, index uint64, cursor pebblewipe.Cursor) (pebblewipe.Cursor, error) {
	if err := s.truncateAppliedEntries(index); err != nil {
		return cursor, err
	}
	return s.log.EraseTruncatedEntries(ctx, cursor)
}

func (s *Storage) truncateAppliedEntries(index uint64) error {
	s.installMutex.RLock()
	defer s.installMutex.RUnlock()
	index = min(index, uint64(s.machine.GetPosition().Index))
	if err := s.machine.Sync(); err != nil {
		return err
	}
	return s.log.Truncate(index)
}
