package archive

import (
	"context"
	"errors"
	"time"

	"photostore/internal/cluster/changelog"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
	"photostore/internal/meta/logchain"
)

// maxPageBytes is about the size of a page from a member.
const maxPageBytes = 1 << 20

// fillGap appends the entries that the members no longer store from the recovery log, which reaches back
// to its newest checkpoint.
func (f *follower) fillGap(ctx context.Context, writer *logWriter) error {
	placementMap, err := f.Client.RefreshMap(ctx)
	if err != nil {
		return err
	}
	result, state, err := f.Client.Query(ctx, indexquery.Query{DataKeys: true})
	if err != nil {
		return err
	}
	reader := logchain.NewReader(f.Client.GetTransport(), placementMap, result.DataKeys)
	newest, _ := reader.FindNewestFrame(ctx, state.Cluster)
	if newest == nil || state.Witness.Index <= writer.EndIndex {
		return errors.New("the recovery log has no entry that follows the archive")
	}
	// The newest frame may lack a write quorum, unlike the entry that a member has named.
	end := &recoverylog.FrameHeader{
		Cluster: state.Cluster, Last: state.Witness.GetEntryID(), NewestSegment: newest.NewestSegment,
	}
	log, err := reader.OpenLog(ctx, writer.getEnd().GetEntryID(), end)
	if err != nil {
		return err
	}
	return log.VisitRuns(ctx, func(run logchain.Run) error {
		for entries := range run.SplitEntries(maxPageBytes) {
			last := entries[len(entries)-1].ID
			page := changelog.Page{
				Entries: entries,
				End:     model.Witness{Group: writer.Group, Term: last.Term, Index: model.LogIndex(last.Index)},
			}
			// The page is dated as if it had arrived in time, since `check-erased` judges it by that date.
			receivedAt := writer.UpdatedAt
			if stamped := time.UnixMilli(indexcmd.ReadStampTime(entries[0].Proposal)); stamped.After(receivedAt) {
				receivedAt = stamped
			}
			if err := writer.appendPage(page, receivedAt, maxSegmentAge); err != nil {
				f.endChain(err)
				return err
			}
		}
		return nil
	})
}
