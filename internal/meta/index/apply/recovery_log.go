package apply

import (
	"slices"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
	"photostore/internal/meta/index/rows"
)

// maxReleaseCount bounds recoverylog.Chain.Releases.
const maxReleaseCount = 32

var errChainChanged = model.Errorf(model.CodeConflict, "a later segment or checkpoint has overtaken this one")

func (t *Transaction) applyRecoveryLogStep(step *indexcmd.RecoveryLogStep) error {
	chain := t.RecoveryChain
	switch {
	case step.AddBlob != nil:
		return t.addRecoveryBlob(step.AddBlob)
	case step.AddSegment != nil:
		if err := t.addSegment(&chain, step.AddSegment); err != nil {
			return err
		}
	case step.BeginCheckpoint != 0:
		chain.HasGarbage = chain.HasGarbage || chain.Pending != 0
		chain.Pending = step.BeginCheckpoint
	case step.CompleteCheckpoint != nil && step.CompleteCheckpoint.ID == chain.Pending:
		chain.Complete, chain.Pending, chain.SegmentBytes = *step.CompleteCheckpoint, 0, 0
		t.limitReleases(&chain)
	case step.ReleaseGarbage != 0 && step.ReleaseGarbage == chain.Newest.Last.Index:
		t.releaseRecoveryGarbage(&chain, step.LostBlobs)
	default:
		return errChainChanged
	}
	t.storeRecoveryChain(chain)
	return nil
}

func (t *Transaction) storeRecoveryChain(chain recoverylog.Chain) {
	t.RecoveryChain = chain
	t.setRecord(rows.TableRecoveryChain.EncodePrefix(), &chain)
}

// addRecoveryBlob ignores Settings.IndexFull, because deletes continue then and need the recovery log.
func (t *Transaction) addRecoveryBlob(command *indexcmd.AddRecoveryBlob) error {
	key := rows.TableSegmentBlob.EncodeOwnedBlobKey(command.SegmentEnd, command.Blob.ID)
	isCurrent := command.SegmentEnd > t.RecoveryChain.Newest.Last.Index
	if command.Checkpoint != 0 {
		key = rows.TableCheckpointBlob.EncodeOwnedBlobKey(uint64(command.Checkpoint), command.Blob.ID)
		isCurrent = command.Checkpoint == t.RecoveryChain.Pending
	}
	if !isCurrent {
		return errChainChanged
	}
	if command.Placement == nil || command.Seal.IsZero() {
		return model.Errorf(model.CodeInvalidArgument, "blob %s lacks its placement or its seal", command.Blob.ID)
	}
	if err := t.checkNewSeals(model.Seals{command.Seal}); err != nil {
		return err
	}
	if err := t.checkNewBlob(command.Blob, command.Placement); err != nil {
		return err
	}
	t.insertBlob(command.Blob)
	t.setRow(key, rows.AppendBlobContent(nil, command.Blob))
	return nil
}

func (t *Transaction) addSegment(chain *recoverylog.Chain, command *indexcmd.AddSegment) error {
	segment := command.Segment
	isReleased := func(blob model.BlobRef) bool {
		return t.Get(rows.TableSegmentBlob.EncodeOwnedBlobKey(segment.Last.Index, blob.ID)) == nil
	}
	if command.PredecessorEnd != chain.Newest.Last.Index || segment.Last.Index <= command.PredecessorEnd ||
		command.Checkpoint != chain.Complete.ID || slices.ContainsFunc(segment.Blobs, isReleased) {
		return errChainChanged
	}
	if command.Start != chain.Newest.Last {
		chain.Start, chain.RecoverableFrom = command.Start, 0
	}
	// The former newest segment may have been kept only for being the newest.
	chain.HasGarbage = chain.HasGarbage || chain.Linked.ID != chain.Complete.ID ||
		chain.Newest.Last.Index <= chain.Complete.Applied.Index
	chain.Former, chain.Newest, chain.NewestRecordedAt = chain.Newest, segment, t.batch.index
	chain.Linked = chain.Complete
	if chain.RecoverableFrom == 0 && chain.Reaches(chain.Linked) {
		chain.RecoverableFrom = segment.Last.Index
	}
	for _, blob := range segment.Blobs {
		chain.SegmentBytes += int64(blob.Size)
	}
	return nil
}

// releaseRecoveryGarbage releases up to rows.BlobsPerPurge blobs.
func (t *Transaction) releaseRecoveryGarbage(chain *recoverylog.Chain, lostBlobs []model.BlobID) {
	segmentLimit := min(chain.Linked.Applied.Index+1, chain.Newest.Last.Index)
	keys := t.collectRowKeys(nil,
		rows.TableSegmentBlob.EncodePrefix(), rows.TableSegmentBlob.EncodeNumber(segmentLimit))
	keptIDs := []recoverylog.CheckpointID{chain.Linked.ID, chain.Complete.ID, chain.Pending}
	slices.Sort(keptIDs)
	lower := rows.TableCheckpointBlob.EncodePrefix()
	for _, id := range slices.Compact(keptIDs) {
		prefix := rows.TableCheckpointBlob.EncodeNumber(uint64(id))
		keys, lower = t.collectRowKeys(keys, lower, prefix), rows.ComputePrefixEnd(prefix)
	}
	keys = t.collectRowKeys(keys, lower, rows.ComputePrefixEnd(rows.TableCheckpointBlob.EncodePrefix()))
	for _, key := range keys {
		if blob := t.takeRecoveryBlob(key); t.Format >= model.Format6 && slices.Contains(lostBlobs, blob.ID) {
			t.purgeLostBlob(blob)
		} else {
			t.scheduleBlobDeletion(blob)
		}
	}
	chain.HasGarbage = len(keys) == rows.BlobsPerPurge
	count := len(chain.Releases)
	if !chain.HasGarbage && (count == 0 || chain.Releases[count-1].ErasedUntil < chain.Linked.ErasedUntil) {
		chain.Releases = append(slices.Clone(chain.Releases[max(0, count+1-maxReleaseCount):]),
			recoverylog.Release{ErasedUntil: chain.Linked.ErasedUntil, ReleasedAt: t.batch.time})
		t.limitReleases(chain)
	}
}

// limitReleases withdraws what the newest checkpoint contradicts. Its member may have erased less than that of an
// earlier one, as after a restore from an old backup.
func (t *Transaction) limitReleases(chain *recoverylog.Chain) {
	if t.Format < model.Format6 {
		return
	}
	isWithdrawn := func(release recoverylog.Release) bool { return release.ErasedUntil >= chain.Complete.ErasedUntil }
	if index := slices.IndexFunc(chain.Releases, isWithdrawn); index >= 0 {
		chain.Releases = slices.Clone(chain.Releases[:index+1])
		chain.Releases[index].ErasedUntil = chain.Complete.ErasedUntil
	}
}

// collectRowKeys appends the keys from lower to before upper, until keys has rows.BlobsPerPurge elements.
func (t *Transaction) collectRowKeys(keys [][]byte, lower, upper []byte) [][]byte {
	for key := range t.ScanRange(lower, upper) {
		if len(keys) == rows.BlobsPerPurge {
			break
		}
		keys = append(keys, slices.Clone(key))
	}
	return keys
}

func (t *Transaction) takeRecoveryBlob(key []byte) model.BlobRef {
	blob := t.DecodeBlob(key, t.Get(key))
	t.deleteRow(key)
	return blob
}

// discardRecoveryLog lets a new lineage begin its own. The blobs of the backup's may have been collected since,
// so they leave the index at once.
func (t *Transaction) discardRecoveryLog() {
	if t.Format < model.Format5 {
		return
	}
	for _, table := range []rows.Table{rows.TableSegmentBlob, rows.TableCheckpointBlob} {
		lower, upper := table.EncodePrefix(), rows.ComputePrefixEnd(table.EncodePrefix())
		for keys := t.collectRowKeys(nil, lower, upper); len(keys) > 0; keys = t.collectRowKeys(nil, lower, upper) {
			for _, key := range keys {
				t.purgeBlob(t.takeRecoveryBlob(key))
				lower = key
			}
		}
	}
	t.storeRecoveryChain(recoverylog.Chain{})
	t.storeLogNodes(indexcmd.LogNodes{})
}
