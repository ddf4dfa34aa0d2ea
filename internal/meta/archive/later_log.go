package archive

import (
	"context"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
)

// ScanLaterBatches passes the archived batches after s.Until to visit, in order, until that returns false. The index
// may have refused their commands. A state without Until has none.
func (s Source) ScanLaterBatches(ctx context.Context, visit func(*indexcmd.Batch) (continues bool)) error {
	if s.Until.IsZero() || !isArchive(s.Directory) {
		return nil
	}
	plan, err := planReplay(s)
	if err != nil {
		return err
	}
	chains, err := loadChains(s.Directory)
	if err != nil {
		return err
	}
	isStopped := false
	for _, scanned := range chains {
		previousIndex := plan.lastIndex
		if scanned.directory < plan.chain.directory || len(scanned.segmentStarts) == 0 || isStopped {
			continue
		} else if scanned.directory != plan.chain.directory {
			previousIndex = scanned.segmentStarts[0] - 1
		}
		scanner := logScanner{chain: scanned, recoveryKey: s.RecoveryKey}
		scanner.visit = func(_ model.Witness, entries []model.LogEntry) error {
			for _, entry := range entries {
				var batch indexcmd.Batch
				if entry.ID.Index > previousIndex && codec.Unmarshal(entry.Proposal, &batch) == nil && !visit(&batch) {
					isStopped = true
					return errScanStopped
				}
			}
			return ctx.Err()
		}
		if err := scanner.scanFrom(previousIndex); err != nil {
			return err
		}
	}
	return nil
}
