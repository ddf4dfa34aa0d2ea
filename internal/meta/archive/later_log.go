package archive

import (
	"cmp"
	"context"
	"time"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
)

// CheckListedTime fails if s.Until may be the listed time of a version that was written after it, under a key that
// isSelected accepts. A nil isSelected accepts every key. It reads the log, because that version may have been
// destroyed since.
func (s Source) CheckListedTime(ctx context.Context, isSelected func(indexcmd.ObjectKey) bool) error {
	if !model.IsWholeSecond(s.Until) {
		return nil
	}
	var ambiguity error
	err := s.ScanLaterBatches(ctx, func(batch *indexcmd.Batch) bool {
		if !batch.Stamp.HasTime() {
			return true
		} else if batch.Stamp.Time >= s.Until.Add(time.Second).UnixMilli() {
			return false
		}
		for _, command := range batch.Commands {
			target, _ := command.GetObjectKey()
			isUpload := command.PutObject != nil || command.CompleteUpload != nil
			if isUpload && (isSelected == nil || isSelected(target)) {
				ambiguity = model.NewAmbiguousTimeError(s.Until, target.Key)
			}
		}
		return ambiguity == nil
	})
	return cmp.Or(err, ambiguity)
}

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
