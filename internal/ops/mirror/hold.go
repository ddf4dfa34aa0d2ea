package mirror

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"photostore/internal/base/fsync"
	"photostore/internal/cluster/indexquery"
)

const (
	// HeldKeysFile exists in the mirror's directory during a hold. It has a JSON line for each held change.
	HeldKeysFile = "held.jsonl"
	// acceptedFile is HeldKeysFile after AcceptSource.
	acceptedFile = "accepted.jsonl"
	// unknownAction is listed for a key that has failed, so that the mirror may yet replace or delete it.
	unknownAction = "unknown"
)

// AcceptSource ends the hold of the mirror in directory, whether or not it is running.
func AcceptSource(directory string) error {
	err := os.Rename(filepath.Join(directory, HeldKeysFile), filepath.Join(directory, acceptedFile))
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("no mirror in %s holds changes back, or they are already accepted: it has no file %s",
			directory, HeldKeysFile)
	}
	return err
}

func (m *mirror) beginHold(reason string) error {
	m.holdMutex.Lock()
	defer m.holdMutex.Unlock()
	m.Logger.Warn("the mirror changes no existing object until `photostore mirror accept`",
		"reason", reason, "held_keys", filepath.Join(m.Directory, HeldKeysFile))
	m.unknownKeys = nil
	// The acceptance of an earlier hold must not end this one, even after a power loss. Its lines are needed
	// while any of its changes is still held.
	var err error
	acceptedPath := filepath.Join(m.Directory, acceptedFile)
	if stored, counts := m.queue.getState(); counts.TaskCounts[laneHeld] > 0 || stored.HoldReason != "" {
		err = os.Rename(acceptedPath, filepath.Join(m.Directory, HeldKeysFile))
	} else {
		err = os.Remove(acceptedPath)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := errors.Join(m.appendHeldKeys(nil), fsync.SyncDirectory(vfs.Default, m.Directory)); err != nil {
		return err
	}
	return m.queue.updateState(func(s *state, u *update) {
		s.coverACLChanges(u, s.FollowedAt)
		s.HoldReason = reason
	})
}

// holdForLostVersions begins a hold, because the destination may have the last copy of a version that the source
// has dropped. It returns the new state.
func (m *mirror) holdForLostVersions(source *indexquery.State) (state, error) {
	err := m.beginHold("the source has dropped versions whose bytes it had lost")
	if err == nil {
		err = m.queue.updateState(func(s *state, u *update) {
			if s.followsHistory(source) && source.LostVersionCount > s.LostVersionCount {
				s.LostVersionCount = source.LostVersionCount
				s.LostIndex, s.LostSequence = max(source.Index, source.Witness.Index), u.counters.LastSequence
			}
		})
	}
	stored, _ := m.queue.getState()
	return stored, err
}

// readComparison is getState, and reports whether a scan or a dropped version may still add a key to HeldKeysFile.
func (q *queue) readComparison() (_ state, _ counters, isComparing bool, err error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.state.hasUnfinishedScan(q.counters) || q.state.Position.Index < q.state.LostIndex {
		return q.state, q.counters, true, nil
	}
	tasks, err := q.readDueTasks(laneChanges, q.floors[laneChanges], 1)
	return q.state, q.counters, len(tasks) > 0 && tasks[0].sequence <= q.state.LostSequence, err
}

// revokeEarlyAcceptance precedes each new line of HeldKeysFile, under holdMutex. An acceptance covers only a
// complete comparison, so the operator must repeat one that the comparison has outdated.
func (m *mirror) revokeEarlyAcceptance() error {
	if _, _, isComparing, err := m.queue.readComparison(); !isComparing {
		return err
	}
	err := os.Rename(filepath.Join(m.Directory, acceptedFile), filepath.Join(m.Directory, HeldKeysFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	m.Logger.Warn("the comparison has listed a further change since `photostore mirror accept`; run it again")
	return errors.Join(err, fsync.SyncDirectory(vfs.Default, m.Directory))
}

// recordHeldChange tells the operator what the mirror would do to a key.
func (m *mirror) recordHeldChange(name objectName, action string) error {
	m.holdMutex.Lock()
	defer m.holdMutex.Unlock()
	if stored, _ := m.queue.getState(); stored.HoldReason == "" {
		return nil
	}
	if action == unknownAction && m.unknownKeys[name] {
		return nil
	}
	if m.unknownKeys == nil || len(m.unknownKeys) == maxRememberedKeys {
		m.unknownKeys = map[objectName]bool{}
	}
	m.unknownKeys[name] = action == unknownAction
	if err := m.revokeEarlyAcceptance(); err != nil {
		return err
	}
	line, err := json.Marshal(map[string]string{"bucket": name.Bucket, "key": name.Key, "action": action})
	return errors.Join(err, m.appendHeldKeys(append(line, '\n')))
}

// recordFailedKey lists a key during a hold, because its retry can follow AcceptSource.
func (m *mirror) recordFailedKey(name objectName) error {
	if stored, _ := m.queue.getState(); stored.HoldReason == "" {
		return nil
	}
	return errors.Join(m.queue.updateTasks(func(u *update) { u.deleteRow(name.encodeRowKey(rowHeldAction)) }),
		m.recordHeldChange(name, unknownAction))
}

func (m *mirror) appendHeldKeys(lines []byte) error {
	file, err := os.OpenFile(filepath.Join(m.Directory, HeldKeysFile), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(lines)
	// The queue notes that a change is listed, and must not outlast the line.
	return errors.Join(err, file.Sync(), file.Close())
}

func (m *mirror) isSourceAccepted() bool {
	_, err := os.Stat(filepath.Join(m.Directory, acceptedFile))
	return err == nil
}

// endAcceptedHold releases laneHeld if the operator has called AcceptSource, and the comparison has ended.
func (m *mirror) endAcceptedHold() error {
	m.holdMutex.Lock()
	defer m.holdMutex.Unlock()
	if stored, _ := m.queue.getState(); stored.HoldReason == "" {
		return nil
	}
	if !m.isSourceAccepted() {
		return m.appendHeldKeys(nil) // AcceptSource needs the file, which the operator may have moved.
	}
	if _, _, isComparing, err := m.queue.readComparison(); err != nil || isComparing {
		return err
	}
	m.Logger.Info("the operator has accepted the source, so the mirror applies the held changes")
	err := m.queue.updateState(func(s *state, u *update) {
		// The comparisons during the hold have skipped resetACL.
		for name := range m.Buckets {
			if _, isKnown := s.Buckets[name]; isKnown {
				s.restartScan(u, name, m.queue.clock.markPresent()())
			}
		}
		s.HoldReason, s.TargetRestoredAt = "", 0
	})
	return errors.Join(err, os.RemoveAll(filepath.Join(m.Directory, HeldKeysFile)))
}
