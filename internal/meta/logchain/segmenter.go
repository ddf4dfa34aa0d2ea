package logchain

import (
	"cmp"
	"context"
	"errors"
	"math"
	"time"

	"photostore/internal/cluster/changelog"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
)

const (
	// targetSegmentBytes leaves room in one blob for a last page of the log.
	targetSegmentBytes = 6 << 20
	// entryOverheadBytes exceeds the encoding of an entry without its proposal.
	entryOverheadBytes = 32
	// gapTimeout is how long the entries that no member has are awaited from a log node, before the log begins again.
	gapTimeout = 10 * time.Second
)

// segmenter moves the stored entries into segments.
type segmenter struct {
	*Keeper
	log *changelog.Reader
	// restart is the entry at Keeper.restartIndex.
	restart model.EntryID
	// ancestors are those in the header of the last segment that this keeper has written.
	ancestors []recoverylog.SegmentRef
	// cutAt is the time of the last segment.
	cutAt time.Time
	// missingSince is zero unless the next entry was found neither on a member nor in a tail file.
	missingSince time.Time
	// hasFailed means that the last call of writeRunInParts returned an error.
	hasFailed bool
}

func newSegmenter(k *Keeper) *segmenter {
	return &segmenter{Keeper: k, log: changelog.NewReader(k.Client), cutAt: time.Now()}
}

func (s *segmenter) runStep(ctx context.Context) error {
	if s.Index.GetRecoveryChain().Newest.Last.Index == 0 && s.restart.Index == 0 {
		if err := s.restartLog(ctx); err != nil {
			return err
		}
	}
	var err error
	if s.isSegmentDue() && (s.hasWritablePartition() || s.hasFullPartition()) {
		_, startedAt := s.Index.GetAppliedTime()
		if err = s.writeSegments(ctx); err == nil {
			s.coveredUntil.Store(startedAt.UnixMilli())
			s.cutAt = time.Now()
		}
	}
	// The garbage may take the space for which a segment has failed.
	return cmp.Or(err, s.releaseGarbage(ctx))
}

// readStoredEnd waits until the recovery log has stored every applied entry, and returns a recent one.
func (s *segmenter) readStoredEnd(ctx context.Context) (model.Witness, error) {
	if err := s.WaitUntilStored(ctx, s.Index.GetPosition().Index); err != nil {
		return model.Witness{}, err
	}
	state, err := s.Client.RefreshState(ctx)
	return state.Witness, err
}

func (s *segmenter) restartLog(ctx context.Context) error {
	_, startedAt := s.Index.GetAppliedTime()
	end, err := s.readStoredEnd(ctx)
	if err == nil {
		s.restart = end.GetEntryID()
		s.restartIndex.Store(s.restart.Index)
		s.coveredUntil.Store(startedAt.UnixMilli())
	}
	return err
}

// isSegmentDue is also true when the frames have lost a copy, since nothing repairs a tail file.
func (s *segmenter) isSegmentDue() bool {
	chain := s.Index.GetRecoveryChain()
	logNodes, _ := s.Index.GetLogNodes()
	isFilling := s.NeedsSegmentAfter(chain.Newest.Last.Index)
	hasLostCopy := max(uint64(logNodes.ChangedAt), s.frames.Load().getUnderReplicatedIndex()) > chain.Newest.Last.Index
	return isFilling || time.Since(s.cutAt) >= s.MaxSegmentAge ||
		chain.Complete.ID != chain.Linked.ID || (hasLostCopy && chain.Linked.ID != 0)
}

func (s *segmenter) writeSegments(ctx context.Context) error {
	end, err := s.readStoredEnd(ctx)
	if err == nil {
		_, err = s.Client.RefreshMap(ctx)
	}
	for err == nil {
		start := s.Index.GetRecoveryChain().Newest.Last
		if s.restart.Index > start.Index {
			start = s.restart
		}
		if start.Index >= uint64(end.Index) {
			return nil
		}
		var run Run
		if run, err = s.readEntries(ctx, start, end); err == nil {
			err = s.writeRunInParts(ctx, run)
		}
	}
	return err
}

// readEntries returns some entries after start. The members lack them after a restore, or if no segment could be
// written for long. It gives them up after gapTimeout, or once no data node can have them, because the clients may
// be waiting for the next segment.
func (s *segmenter) readEntries(ctx context.Context, start model.EntryID, end model.Witness) (Run, error) {
	run, err := s.readFromMembers(ctx, start, end.Group)
	if errors.Is(err, changelog.ErrTruncated) || errors.Is(err, changelog.ErrOtherHistory) {
		reader := NewReader(s.Client.GetTransport(), s.Index.GetMap(), s.Index.ListDataKeys())
		run, err = reader.readFrames(ctx, s.Index.GetState().Cluster, start.Index, end.GetEntryID())
	}
	switch {
	case !errors.Is(err, ErrGap):
		s.missingSince = time.Time{}
	case s.missingSince.IsZero():
		s.missingSince = time.Now()
	}
	isLost := IsEntryLost(err, s.Index.GetMap()) || (errors.Is(err, ErrGap) &&
		(time.Since(s.missingSince) > gapTimeout || s.Index.GetRecoveryChain().Linked.ID == 0))
	if isLost {
		s.Logger.Warn("the recovery log begins again from a new checkpoint", "cause", err)
		return Run{}, cmp.Or(s.restartLog(ctx), err)
	}
	return run, err
}

func (s *segmenter) readFromMembers(ctx context.Context, start model.EntryID, group uint64) (Run, error) {
	run, size := Run{Start: start}, 0
	page := changelog.Page{End: model.Witness{Group: group, Term: start.Term, Index: model.LogIndex(start.Index)}}
	for size < targetSegmentBytes && !page.IsCurrent {
		var err error
		if page, err = s.log.ReadAfter(ctx, page.End); err != nil {
			return Run{}, err
		}
		run.Entries = append(run.Entries, page.Entries...)
		for _, entry := range page.Entries {
			size += len(entry.Proposal) + entryOverheadBytes
		}
	}
	return run, nil
}

// writeRunInParts writes one segment, or several small ones if the disks may lack the space for that. Each of those
// frees its entries in the tail files, and so admits the deletes that make room for the rest.
func (s *segmenter) writeRunInParts(ctx context.Context, run Run) error {
	if len(run.Entries) == 0 {
		return errors.New("the members have returned no log entry")
	}
	maxBytes := math.MaxInt
	if s.hasFailed || !s.hasWritablePartition() {
		maxBytes = fullDiskSegmentBytes
	}
	part := Run{Start: run.Start}
	for entries := range run.SplitEntries(maxBytes) {
		part = Run{part.GetLast(), entries}
		err := s.writeRun(ctx, part)
		if s.hasFailed = err != nil; s.hasFailed {
			return err
		}
	}
	return nil
}

func (s *segmenter) writeRun(ctx context.Context, run Run) error {
	chain, last := s.Index.GetRecoveryChain(), run.GetLast()
	header, added := buildSegmentHeader(chain, run.Start, s.ancestors), recoverylog.SegmentRef{Last: last}
	if s.ancestors = header.Ancestors; s.Index.GetState().Format >= model.Format6 {
		added.Header = new(header)
		added.Header.Ancestors = nil
	} else {
		header.Ancestors = nil
	}
	list, err := writeBytes(ctx, s.Blobs, indexcmd.AddRecoveryBlob{SegmentEnd: last.Index},
		encodeSegment(header, run.Entries))
	if err != nil {
		return err
	}
	added.Blobs, added.Seals = list.Blobs, list.Seals
	err = s.commitStep(ctx, indexcmd.RecoveryLogStep{AddSegment: &indexcmd.AddSegment{
		Segment: added, Start: run.Start, PredecessorEnd: chain.Newest.Last.Index, Checkpoint: chain.Complete.ID,
	}})
	if err == nil {
		// A segment is added only once the addition of its predecessor is stored.
		_, err = s.readStoredEnd(ctx)
	}
	return err
}

// releaseGarbage also commits its step if a restore needs the newest segment and no frame names it yet. The frame of
// that step does.
func (s *segmenter) releaseGarbage(ctx context.Context) error {
	isDue := func(chain *recoverylog.Chain) bool {
		logNodes, _ := s.Index.GetLogNodes()
		neededEnd := min(chain.Newest.Last.Index,
			max(chain.RecoverableFrom, uint64(logNodes.ChangedAt), s.frames.Load().getUnderReplicatedIndex()))
		return chain.Newest.Last.Index != 0 && (chain.HasGarbage || s.getNamedEnd() < neededEnd)
	}
	for isDue(s.Index.GetRecoveryChain()) {
		if _, err := s.readStoredEnd(ctx); err != nil {
			return err
		}
		chain := s.Index.GetRecoveryChain()
		if !isDue(chain) {
			break
		}
		step := indexcmd.RecoveryLogStep{ReleaseGarbage: chain.Newest.Last.Index}
		if chain.HasGarbage && s.Index.GetState().Format >= model.Format6 {
			step.LostBlobs = s.listLostBlobs()
		}
		if err := s.commitStep(ctx, step); err != nil {
			return err
		}
	}
	return nil
}
