package restore

import (
	"context"
	"errors"
	"fmt"

	"photostore/internal/cluster/model"
	"photostore/internal/meta/consensus/replica"
	"photostore/internal/meta/index"
	"photostore/internal/meta/logchain"
	"photostore/internal/meta/logclient"
)

// maxReplayBatchBytes bounds the proposals of one transaction.
const maxReplayBatchBytes = 1 << 20

// replayLog continues rebuilt up to last, which is in the frames after the newest segment. With AcceptsLoss it applies
// the entries before a gap.
func (r *rebuild) replayLog(ctx context.Context, rebuilt *index.Index, last model.EntryID) error {
	firstIndex := r.history.LastIndex
	replayRun := func(run logchain.Run, submit func([]model.LogEntry) error) error {
		// A segment that openLog has added can end after last.
		if excessCount := int(run.GetLast().Index) - int(last.Index); excessCount > 0 {
			run.Entries = run.Entries[:max(0, len(run.Entries)-excessCount)]
		}
		if end := run.GetLast(); end.Index == last.Index && end != last {
			return fmt.Errorf("%w: its entry %d has term %d, expected %d",
				logchain.ErrGap, end.Index, end.Term, last.Term)
		}
		for entries := range run.SplitEntries(maxReplayBatchBytes) {
			if err := errors.Join(submit(entries), ctx.Err()); err != nil {
				return err
			}
			for _, entry := range entries {
				r.history = r.history.Append(entry.ID)
			}
			r.OnProgress(fmt.Sprintf("replayed %d of %d log entries",
				r.history.LastIndex-firstIndex, last.Index-firstIndex))
		}
		return nil
	}
	return r.retryWithMoreDisks(ctx, func() error {
		log, gap := r.openLog(ctx, r.history.GetLastEntry(), last)
		if gap != nil && !r.AcceptsLoss {
			return gap
		}
		return errors.Join(gap, replica.ReplayLog(rebuilt, func(submit func([]model.LogEntry) error) error {
			return log.VisitRuns(ctx, func(run logchain.Run) error { return replayRun(run, submit) })
		}))
	})
}

// openLog is logchain.Reader.OpenLog for the entries after start, at least up to last.
//
// Beside a running group, the tail files may have overwritten those entries since r.end was read. A later segment then
// has them. Each repetition uses a later segment, and the first one that reaches last needs no frame.
func (r *rebuild) openLog(ctx context.Context, start, last model.EntryID) (*logchain.Log, error) {
	end := *r.end
	for end.Last = last; ; {
		log, err := r.reader.OpenLog(ctx, start, &end)
		segmentEnd := end.NewestSegment.Last.Index
		if !errors.Is(err, logchain.ErrGap) || r.isSealed || r.AcceptsLoss || segmentEnd >= last.Index {
			return log, err
		}
		later, searchErr := r.runSearch(ctx, logclient.Finder.ReadEnd)
		if searchErr != nil || later.NewestSegment.Last.Index <= segmentEnd {
			return log, err
		}
		end.NewestSegment = later.NewestSegment
	}
}
