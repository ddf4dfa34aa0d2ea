package simulation

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
	"photostore/internal/cluster/seal"
	"photostore/internal/meta/consensus/replica"
	"photostore/internal/meta/logchain"
)

const (
	keeperInterval = 250 * time.Millisecond
	// gapTimeout is how long the keeper looks for entries that no member has.
	gapTimeout = 8 * time.Second
)

// dataKey seals the frames, segments and checkpoints.
var dataKey = func() model.DataKey {
	key := model.DataKey{Secret: [32]byte{1}}
	key.ID = key.ComputeID()
	return key
}()

// logKeeper stands in for logchain.Keeper, which runs on the real clock. It takes the same steps in the same order,
// but every few seconds, so that restores meet segments and checkpoints in every state.
type logKeeper struct {
	*gateway
	member  *metaProcess
	term    *leadership
	cutAt   time.Duration
	restart model.EntryID
	// missingSince is the time from which lacksEntries has been set.
	missingSince time.Duration
	lacksEntries bool
}

func (m *metaProcess) runLogKeeper(term *leadership) {
	k := &logKeeper{gateway: newGateway(m.process), member: m, term: term, cutAt: m.now}
	// The oracle compares a new blob with the map after its batch, so no batch of the controller may hold one.
	k.isInternal, k.leader = true, m.node
	for ; m.leadership == term; m.sleep(keeperInterval) {
		if m.isServing() && len(m.index.GetMap().ListWritablePartitions()) > 0 {
			if err := k.runStep(); err != nil {
				m.writeTrace("%s: the keeper of the recovery log failed: %v", m.host.name, err)
			}
		}
	}
}

func (k *logKeeper) runStep() error {
	chain := k.member.index.GetRecoveryChain()
	logNodes, _ := k.member.index.GetLogNodes()
	if chain.Newest.Last.Index == 0 && k.restart.Index == 0 {
		return k.restartLog()
	}
	isDue := k.isLoadRunning && k.now >= k.cutAt+k.segmentInterval
	isUsable := chain.Complete.ID != 0 && chain.Complete.Applied.Index >= max(chain.Start.Index, k.restart.Index)
	if !isUsable || (isDue && chain.Complete.ID == chain.Linked.ID && !chain.HasGarbage && k.drawChance(0.3)) {
		return k.addCheckpoint()
	}
	if isDue || chain.Complete.ID != chain.Linked.ID || uint64(logNodes.ChangedAt) > chain.Newest.Last.Index ||
		k.member.commits.GetTailUsage().NeedsSegmentAfter(chain.Newest.Last.Index) {
		return k.addSegment()
	}
	if !chain.HasGarbage {
		return nil
	}
	if _, err := k.readStoredEnd(); err != nil {
		return err
	}
	return k.commitStep(indexcmd.RecoveryLogStep{ReleaseGarbage: chain.Newest.Last.Index})
}

// readStoredEnd waits until every applied entry is stored, and returns the last one.
func (k *logKeeper) readStoredEnd() (model.EntryID, error) {
	end := k.member.getStatus().Witness
	return end.GetEntryID(), k.member.waitUntilStored(end.Index)
}

func (k *logKeeper) restartLog() error {
	end, err := k.readStoredEnd()
	if err == nil {
		k.restart = end
	}
	return err
}

func (k *logKeeper) commitStep(step indexcmd.RecoveryLogStep) error {
	if k.member.leadership != k.term {
		return errNoLeader
	}
	_, err := k.commitCommand(indexcmd.Command{Maintenance: &indexcmd.Maintenance{RecoveryLog: &step}}, nil)
	return err
}

func (k *logKeeper) addBlob(owner indexcmd.AddRecoveryBlob, content []byte) (recoverylog.BlobList, error) {
	owner.Seal.Key = dataKey.ID
	k.drawBytes(owner.Seal.Salt[:])
	sealed := seal.NewCipher(&dataKey, owner.Seal, len(content)).
		Seal(slices.Grow(content, model.ComputeSealedSize(len(content))-len(content)))
	err := k.refreshMap()
	if err == nil {
		owner.Blob, owner.Placement, err = k.storeBytes(recoverylog.BlobBucket, "log", sealed)
	}
	if err == nil {
		err = k.commitStep(indexcmd.RecoveryLogStep{AddBlob: &owner})
	}
	return recoverylog.BlobList{Blobs: []model.BlobRef{owner.Blob}, Seals: model.Seals{owner.Seal}}, err
}

// addCheckpoint keeps the files outside the disks, because their bytes depend on Pebble's own randomness. A restore
// gets them only if it finds their blob.
func (k *logKeeper) addCheckpoint() error {
	checkpoint := recoverylog.CheckpointRef{ID: recoverylog.CheckpointID(k.random.Uint64() | 1)}
	if err := k.commitStep(indexcmd.RecoveryLogStep{BeginCheckpoint: checkpoint.ID}); err != nil {
		return err
	}
	copied, err := k.member.createSnapshot()
	if err != nil {
		return err
	}
	k.checkpoints[checkpoint.ID], checkpoint.Applied = copied, copied.record.Applied
	content := make([]byte, minBlobBytes)
	k.drawBytes(content)
	if checkpoint.Manifest, err = k.addBlob(indexcmd.AddRecoveryBlob{Checkpoint: checkpoint.ID}, content); err != nil {
		return err
	}
	return k.commitStep(indexcmd.RecoveryLogStep{CompleteCheckpoint: &checkpoint})
}

func (k *logKeeper) addSegment() error {
	chain := k.member.index.GetRecoveryChain()
	header := recoverylog.SegmentHeader{Start: chain.Newest.Last, Predecessor: chain.Newest, Checkpoint: chain.Complete}
	if k.restart.Index > header.Start.Index {
		header.Start = k.restart
	}
	end, err := k.readStoredEnd()
	if err != nil || end.Index <= header.Start.Index {
		return err
	}
	entries, err := k.readEntries(header.Start, end)
	if err != nil {
		return err
	}
	encoded := codec.Marshal(header)
	list, err := k.addBlob(indexcmd.AddRecoveryBlob{SegmentEnd: end.Index},
		slices.Concat(binary.BigEndian.AppendUint32(nil, uint32(len(encoded))), encoded, codec.Marshal(entries)))
	if err != nil {
		return err
	}
	k.cutAt = k.now
	return k.commitStep(indexcmd.RecoveryLogStep{AddSegment: &indexcmd.AddSegment{
		Segment: recoverylog.SegmentRef{Last: end, Blobs: list.Blobs, Seals: list.Seals}, Start: header.Start,
		PredecessorEnd: chain.Newest.Last.Index, Checkpoint: chain.Complete.ID,
	}})
}

// readEntries turns to the tail files for the entries that the Raft log lacks, as it does after a restore.
func (k *logKeeper) readEntries(start, end model.EntryID) ([]model.LogEntry, error) {
	entries, err := k.member.storage.ReadEntries(start.Index, end.Index, uint64(model.MaxContentSize))
	if errors.Is(err, replica.ErrTruncated) {
		err = k.readRecoveryLog(func(ctx context.Context, reader *logchain.Reader) (err error) {
			entries, err = readEntries(ctx, reader, start, &recoverylog.FrameHeader{Cluster: clusterID, Last: end})
			return err
		})
	}
	if err == nil {
		k.lacksEntries = false
		return entries, nil
	}
	if !k.lacksEntries {
		k.missingSince, k.lacksEntries = k.now, true
	}
	if logchain.IsEntryLost(err, k.member.index.GetMap()) ||
		k.now > k.missingSince+gapTimeout || k.member.index.GetRecoveryChain().Linked.ID == 0 {
		k.countPath(pathLogRestarted)
		err = errors.Join(err, k.restartLog())
	}
	return nil, err
}

func readEntries(
	ctx context.Context, reader *logchain.Reader, start model.EntryID, end *recoverylog.FrameHeader,
) (entries []model.LogEntry, _ error) {
	log, err := reader.OpenLog(ctx, start, end)
	if err != nil {
		return nil, err
	}
	err = log.VisitRuns(ctx, func(run logchain.Run) error {
		entries = append(entries, run.Entries...)
		return nil
	})
	return entries, err
}
