package logchain

import (
	"cmp"
	"context"
	"fmt"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
)

// Log is the part of the recovery log after one entry, whose segments and frames have been found.
type Log struct {
	reader   *Reader
	start    model.EntryID
	segments []Segment
	frames   Run
}

// OpenLog finds the entries after start up to end.Last. It fails with ErrGap if one is missing, or if start is not in
// that log. The result is valid then too, and has the entries that are known to precede the gap.
func (r *Reader) OpenLog(ctx context.Context, start model.EntryID, end *recoverylog.FrameHeader) (*Log, error) {
	log, position := &Log{reader: r, start: start}, start
	if start.Index > end.Last.Index {
		return log, fmt.Errorf("%w: it ends at entry %d, before entry %d", ErrGap, end.Last.Index, start.Index)
	}
	segments, failure := listSegments(end.NewestSegment, start.Index, r.SkipsLostSegments, r.KnownSegments,
		func(ref recoverylog.SegmentRef) (Segment, error) { return r.OpenSegment(ctx, ref) })
	for _, segment := range segments {
		if segment.Start.Index > position.Index {
			failure = fmt.Errorf("%w: it lacks entries %d to %d", ErrGap, position.Index+1, segment.Start.Index)
			break
		}
		log.segments, position = append(log.segments, segment), segment.Last
	}
	if failure != nil && !r.SkipsLostSegments {
		return log, failure
	}
	// A log node that has missed a segment still has its frames.
	frames, err := r.collectFrames(ctx, end.Cluster, position.Index, end.Last)
	if err == nil {
		log.frames, err = frames.traceBack(end.Last, position.Index).SliceAfter(position)
	} else if r.SkipsLostSegments {
		log.frames = frames.traceForward(position, end.Last.Index)
	}
	return log, cmp.Or(failure, err)
}

// VisitRuns passes all entries to visit, in order. No run is empty.
func (l *Log) VisitRuns(ctx context.Context, visit func(Run) error) error {
	position := l.start
	visitRun := func(run Run) error {
		run, err := run.SliceAfter(position)
		if err != nil || len(run.Entries) == 0 {
			return err
		}
		position = run.GetLast()
		return visit(run)
	}
	if err := l.reader.visitSegments(ctx, l.segments, visitRun); err != nil {
		return err
	}
	return visitRun(l.frames)
}
