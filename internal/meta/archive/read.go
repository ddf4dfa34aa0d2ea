package archive

import (
	"fmt"
	"slices"

	"photostore/internal/cluster/changelog"
	"photostore/internal/cluster/model"
)

// ReadLogAfter passes the archived entries after position to visit, in order and without a gap. A
// follower may be writing to directory meanwhile. recoveryKey may be nil.
func ReadLogAfter(
	directory string, recoveryKey *RecoveryKey, position model.Witness, visit func(changelog.Page) error,
) error {
	chains, err := loadChains(directory)
	if err != nil {
		return err
	}
	index := slices.IndexFunc(chains, func(c *chain) bool {
		return c.hasGroup(position.Group) && c.EndIndex > position.Index &&
			len(c.segmentStarts) > 0 && c.segmentStarts[0] <= uint64(position.Index)+1
	})
	if index < 0 {
		return fmt.Errorf("%s does not hold the log entry after %d", directory, position.Index)
	}
	scanner := logScanner{chain: chains[index], recoveryKey: recoveryKey}
	scanner.visit = func(previous model.Witness, entries []model.LogEntry) error {
		previousID := previous.GetEntryID()
		for len(entries) > 0 && previousID.Index < uint64(position.Index) {
			previousID, entries = entries[0].ID, entries[1:]
		}
		if len(entries) == 0 {
			return nil
		}
		if previousID != position.GetEntryID() {
			return fmt.Errorf("%s holds another log at entry %d", directory, position.Index)
		}
		position.Term, position.Index = scanner.position.Term, scanner.position.Index
		return visit(changelog.Page{Entries: entries, End: position})
	}
	return scanner.scanFrom(uint64(position.Index))
}
