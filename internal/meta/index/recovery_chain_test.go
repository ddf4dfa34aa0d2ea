package index

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
	"photostore/internal/meta/index/indextest"
	"photostore/internal/meta/index/query"
	"photostore/internal/meta/index/rows"
)

type chainFixture struct {
	*fixture
	seal model.Seal
}

func newChainFixture(t *testing.T) chainFixture {
	f, key := newFixture(t, 1), model.GenerateDataKey()
	f.requireCommit(indexcmd.Command{AddDataKey: &indexcmd.AddDataKey{Key: key}})
	t.Cleanup(func() { assert.NoError(t, indextest.Audit(f.Index)) })
	return chainFixture{f, model.Seal{Key: key.ID}}
}

func (f chainFixture) commitStep(step indexcmd.RecoveryLogStep) model.Code {
	return getCode(f.commit(indexcmd.Command{Maintenance: &indexcmd.Maintenance{RecoveryLog: &step}}).Error)
}

func (f chainFixture) addBlob(command indexcmd.AddRecoveryBlob) (model.BlobRef, model.Code) {
	command.Blob, command.Placement = f.drawBlob(), f.buildPlacement()
	command.Seal = f.seal
	return command.Blob, f.commitStep(indexcmd.RecoveryLogStep{AddBlob: &command})
}

func (f chainFixture) buildSegment(start, last uint64) indexcmd.RecoveryLogStep {
	blob, code := f.addBlob(indexcmd.AddRecoveryBlob{SegmentEnd: last})
	require.Empty(f, code)
	chain := f.GetRecoveryChain()
	return indexcmd.RecoveryLogStep{AddSegment: &indexcmd.AddSegment{
		Segment: recoverylog.SegmentRef{Last: model.EntryID{Index: last}, Blobs: []model.BlobRef{blob}},
		Start:   model.EntryID{Index: start}, PredecessorEnd: chain.Newest.Last.Index, Checkpoint: chain.Complete.ID,
	}}
}

func (f chainFixture) addSegment(start, last uint64) {
	require.Empty(f, f.commitStep(f.buildSegment(start, last)))
}

func (f chainFixture) beginCheckpoint(id recoverylog.CheckpointID, applied uint64) indexcmd.RecoveryLogStep {
	require.Empty(f, f.commitStep(indexcmd.RecoveryLogStep{BeginCheckpoint: id}))
	blob, code := f.addBlob(indexcmd.AddRecoveryBlob{Checkpoint: id})
	require.Empty(f, code)
	return indexcmd.RecoveryLogStep{CompleteCheckpoint: &recoverylog.CheckpointRef{
		ID: id, Applied: model.EntryID{Index: applied}, Manifest: recoverylog.BlobList{Blobs: []model.BlobRef{blob}},
	}}
}

// releaseGarbage returns the owners of the remaining blobs.
func (f chainFixture) releaseGarbage() (segmentEnds, checkpointIDs []uint64) {
	require.Empty(f, f.commitStep(indexcmd.RecoveryLogStep{ReleaseGarbage: f.GetRecoveryChain().Newest.Last.Index}))
	require.NoError(f, f.ReadView(func(v *query.View) {
		for key := range v.ScanPrefix(rows.TableSegmentBlob.EncodePrefix()) {
			segmentEnds = append(segmentEnds, rows.DecodeNumber(key))
		}
		for key := range v.ScanPrefix(rows.TableCheckpointBlob.EncodePrefix()) {
			checkpointIDs = append(checkpointIDs, rows.DecodeNumber(key))
		}
	}))
	return segmentEnds, checkpointIDs
}

func (f chainFixture) isRecoverable() bool { return f.GetRecoveryChain().RecoverableFrom != 0 }

func TestCheckpointIsReleasedOnlyAfterASegmentLeadsToItsSuccessor(t *testing.T) {
	f := newChainFixture(t)
	f.addSegment(5, 10)
	require.Empty(t, f.commitStep(f.beginCheckpoint(9, 12)))
	assert.False(t, f.isRecoverable())
	f.addSegment(10, 20)
	assert.True(t, f.isRecoverable())
	f.addSegment(20, 30)
	require.Empty(t, f.commitStep(f.beginCheckpoint(4, 35)))
	segmentEnds, checkpointIDs := f.releaseGarbage()
	assert.Equal(t, []uint64{20, 30}, segmentEnds)
	assert.Equal(t, []uint64{4, 9}, checkpointIDs)

	f.addSegment(30, 40)
	assert.Equal(t, model.CodeConflict, f.commitStep(indexcmd.RecoveryLogStep{ReleaseGarbage: 30}))
	segmentEnds, checkpointIDs = f.releaseGarbage()
	assert.Equal(t, []uint64{40}, segmentEnds)
	assert.Equal(t, []uint64{4}, checkpointIDs)
	assert.False(t, f.GetRecoveryChain().HasGarbage)
}

func TestOvertakenCheckpointsAndSegmentsAreRefused(t *testing.T) {
	f := newChainFixture(t)
	lateSegment, lateCompletion := f.buildSegment(5, 15), f.beginCheckpoint(1, 8)
	f.addSegment(5, 10)
	f.beginCheckpoint(2, 12)
	assert.Equal(t, model.CodeConflict, f.commitStep(lateSegment))
	assert.Equal(t, model.CodeConflict, f.commitStep(lateCompletion))
	_, code := f.addBlob(indexcmd.AddRecoveryBlob{Checkpoint: 1})
	assert.Equal(t, model.CodeConflict, code)
	_, checkpointIDs := f.releaseGarbage()
	assert.Equal(t, []uint64{2}, checkpointIDs)
}

func TestGapLastsUntilASegmentLeadsToALaterCheckpoint(t *testing.T) {
	f := newChainFixture(t)
	require.Empty(t, f.commitStep(f.beginCheckpoint(1, 7)))
	f.addSegment(5, 10)
	completion := f.beginCheckpoint(2, 12)
	f.addSegment(15, 20)
	require.Empty(t, f.commitStep(completion))
	f.addSegment(20, 30)
	assert.False(t, f.isRecoverable())
	require.Empty(t, f.commitStep(f.beginCheckpoint(3, 31)))
	f.addSegment(30, 40)
	assert.True(t, f.isRecoverable())
}

func TestNewLineageDiscardsTheRecoveryLog(t *testing.T) {
	f := newChainFixture(t)
	require.Empty(t, f.commitStep(f.beginCheckpoint(1, 7)))
	f.addSegment(5, 10)
	require.NoError(t, f.StartLineage(model.AppliedPosition{Index: f.GetPosition().Index + 1}, model.RestoreBackup))
	assert.Zero(t, *f.GetRecoveryChain())
	for _, digest := range f.ListDigests() {
		assert.Zero(t, digest.Count)
	}
}
