package index

import (
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
)

// transaction collects the effects of one Apply. Its reads see its own writes.
//
// Every command makes all its checks before its first write, so one that fails changes nothing.
// A command's error is a *model.Error for its client. A storage error is kept by rowReader, and
// discards all writes.
type transaction struct {
	state
	*applyCaches
	rowReader
	writes     *writeSet
	metrics    *metrics
	rowCache   *rowCache
	keyFilters *keyFilters

	// currentRows and absentBlobs hold the prefetched rows. Writes keep them up to date.
	currentRows map[indexcmd.ObjectKey]*versionRow
	absentBlobs map[model.BlobID]bool
	// changedDigests may name a partition more than once.
	changedDigests []model.PartitionID
	openedUsage    map[model.BucketID]*indexquery.Usage
	// changedBuckets is nil until the transaction has its own copy of configRecords.
	changedBuckets map[string]struct{}

	batch batchScope
}

// batchScope describes the batch that is being applied, and the effects that its end stores.
type batchScope struct {
	index model.LogIndex
	// knownIndex belongs to the command that is being applied.
	knownIndex model.LogIndex
	// clientTime is Batch.Time, and time the timestamp of the batch's records.
	clientTime, time int64
	// replacedIndexes has keyState.writtenIndex for each key whose current version the batch has changed.
	replacedIndexes map[indexcmd.ObjectKey]model.LogIndex
	changes         []changeHash
	// work is what the commands so far have spent of maxWorkPerBatch.
	work          int
	releasedBlobs []model.BlobRef
}

// Apply implements consensus.StateMachine. A proposal is an encoded indexcmd.Batch, and its result an
// encoded indexcmd.BatchResult.
func (x *Index) Apply(proposals []model.Proposal, position model.AppliedPosition) ([][]byte, error) {
	start := time.Now()
	results := make([][]byte, len(proposals))
	err := x.runTransaction(position, func(t *transaction) {
		batches := decodeBatches(proposals)
		x.prefetchRows(t, batches)
		for i, batch := range batches {
			results[i] = t.applyProposal(proposals[i].Index, batch)
		}
	})
	if err != nil {
		return nil, err
	}
	x.metrics.applyDuration.Observe(time.Since(start).Seconds())
	return results, nil
}

// runTransaction stores the writes of run together with position, and publishes the new view.
func (x *Index) runTransaction(position model.AppliedPosition, run func(*transaction)) error {
	return x.useDatabase(func() error {
		writes := openWriteSet(x.database)
		t := &transaction{
			state:       *x.state.Load(),
			applyCaches: x.applyCaches,
			rowReader: rowReader{
				createIterator: writes.createIterator, indexTable: writes.indexTable,
				historyGaps: x.applyCaches.gaps, compactSpan: x.compactSpan,
			},
			openedUsage: map[model.BucketID]*indexquery.Usage{},
			writes:      writes,
			metrics:     x.metrics,
			rowCache:    x.rowCache,
			keyFilters:  &x.keyFilters,
			batch:       batchScope{replacedIndexes: map[indexcmd.ObjectKey]model.LogIndex{}},
		}
		t.Position = position
		run(t)
		t.storeSummaries()
		x.metrics.skippedTombstones.Add(float64(t.tombstoneCount))
		deletedKeys := writes.listDeletedKeys(listedTables)
		err := t.close()
		if err == nil {
			err = writes.commit()
		}
		if err := errors.Join(err, writes.close()); err != nil {
			return fmt.Errorf("apply the log up to index %d: %w", position.Index, err)
		}
		next := t.state
		defer x.sampleDeletions(deletedKeys)
		return x.publishView(&next)
	})
}

// storeSummaries writes the rows that many commands share.
func (t *transaction) storeSummaries() {
	t.storeDigests()
	t.storeUsage()
	t.storeBuckets()
	t.storeKeyFilter()
	t.setRecord(tableHeader.encodePrefix(), &t.header)
}

func (t *transaction) setRow(key, value []byte) {
	t.writes.addWrite(pebble.InternalKeyKindSet, key, value)
}

func (t *transaction) setRecord(key []byte, record any) { t.setRow(key, codec.Marshal(record)) }

func (t *transaction) deleteRow(key []byte) {
	t.writes.addWrite(pebble.InternalKeyKindDelete, key, nil)
}

// deleteRange removes the rows from lower to before upper. Range deletions slow every read, so it
// writes none for an empty range.
func (t *transaction) deleteRange(lower, upper []byte) {
	for range t.scanRange(lower, upper) {
		t.writes.addWrite(pebble.InternalKeyKindRangeDelete, lower, upper)
		break
	}
}

func (t *transaction) assignID() uint64 {
	t.LastID++
	return t.LastID
}

func (t *transaction) applyProposal(index model.LogIndex, decoded *decodedBatch) []byte {
	batch := &decoded.Batch
	switch {
	case decoded.err != nil:
		return encodeRefusal(model.CodeInvalidRequest, "cannot decode the proposal as a batch: %v", decoded.err)
	case batch.Version > int(model.NewestFormat):
		// Refusing it would make this member diverge from those that understand it.
		t.recordError(fmt.Errorf("log index %d has batch version %d, expected at most %d: upgrade this member",
			index, batch.Version, model.NewestFormat))
		return nil
	case batch.Version < indexcmd.BatchVersion:
		return encodeRefusal(model.CodeInvalidRequest,
			"batch version is %d, expected at least %d", batch.Version, indexcmd.BatchVersion)
	case t.Cluster == 0:
		return t.applyFirstBatch(index, batch)
	case batch.Cluster != t.Cluster || batch.Lineage != t.Lineage:
		return encodeRefusal(model.CodeWrongCluster,
			"the batch is for cluster %x in lineage %d, but this is cluster %x in lineage %d",
			batch.Cluster, batch.Lineage, t.Cluster, t.Lineage)
	case batch.Session == 0:
		return t.applyCommands(index, batch)
	}
	return t.applyOnce(index, batch)
}

func (t *transaction) applyFirstBatch(index model.LogIndex, batch *indexcmd.Batch) []byte {
	if len(batch.Commands) != 1 || batch.Commands[0].Initialize == nil {
		return encodeRefusal(model.CodeUnavailable, "the cluster is not initialized")
	}
	t.batch.index, t.batch.time = index, batch.Time
	err := t.initializeCluster(batch.Cluster, batch.Commands[0].Initialize)
	return codec.Marshal(indexcmd.BatchResult{Results: []indexcmd.CommandResult{{Error: model.ClassifyError(err)}}})
}

func encodeRefusal(code model.Code, format string, arguments ...any) []byte {
	return codec.Marshal(indexcmd.BatchResult{Error: model.Errorf(code, format, arguments...)})
}

func (t *transaction) applyCommands(index model.LogIndex, batch *indexcmd.Batch) []byte {
	t.batch.index, t.batch.clientTime, t.batch.time = index, batch.Time, t.selectTimestamp(batch.Time)
	t.batch.work = 0
	results := make([]indexcmd.CommandResult, len(batch.Commands))
	for i := range batch.Commands {
		t.batch.knownIndex = batch.KnownIndex
		if ownIndex, isDelayed := batch.DelayedKnownIndexes[i]; isDelayed && t.Format >= model.Format2 {
			t.batch.knownIndex = ownIndex
		}
		result, err := t.applyCommand(&batch.Commands[i])
		if err != nil {
			result = indexcmd.CommandResult{Error: model.ClassifyError(err)}
			t.metrics.rejections.WithLabelValues(string(result.Error.Code)).Inc()
		}
		results[i] = result
	}
	t.storeChanges()
	t.storePendingDeletions()
	t.metrics.commands.Add(float64(len(results)))
	batchResult := indexcmd.BatchResult{Results: results}
	if t.Format >= model.Format2 {
		batchResult.Index = index
	}
	return codec.Marshal(batchResult)
}

func (t *transaction) applyCommand(command *indexcmd.Command) (result indexcmd.CommandResult, err error) {
	switch {
	case t.isBatchFull():
		err = errBatchFull
	case command.PutObject != nil:
		return t.putObject(command.PutObject)
	case command.DeleteObject != nil:
		return t.deleteObject(command.DeleteObject, t.batch.knownIndex)
	case command.UpdateObject != nil:
		return t.updateObject(command.UpdateObject)
	case command.RewriteObject != nil:
		return t.rewriteObject(command.RewriteObject)
	case command.LinkVersion != nil && t.Format >= model.Format3:
		return t.linkVersion(command.LinkVersion)
	case command.ReplaceBlobs != nil && t.Format >= model.Format3:
		return t.replaceBlobs(command.ReplaceBlobs)
	case command.CreateUpload != nil:
		return t.createUpload(command.CreateUpload)
	case command.PutPart != nil:
		return t.putPart(command.PutPart)
	case command.CompleteUpload != nil:
		return t.completeUpload(command.CompleteUpload)
	case command.StageBlob != nil:
		err = t.stageBlob(command.StageBlob)
	case command.AbortUpload != nil:
		err = t.abortUpload(*command.AbortUpload)
	case command.CreateBucket != nil:
		err = t.createBucket(*command.CreateBucket)
	case command.UpdateBucket != nil:
		err = t.updateBucket(command.UpdateBucket)
	case command.DeleteBucket != nil:
		err = t.deleteBucket(*command.DeleteBucket)
	case command.CreateAccessKey != nil:
		err = t.createAccessKey(*command.CreateAccessKey)
	case command.RevokeAccessKey != nil:
		err = t.revokeAccessKey(*command.RevokeAccessKey)
	case command.UpdateSettings != nil:
		err = t.updateSettings(command.UpdateSettings)
	case command.MapChange != nil:
		err = t.changeMap(command.MapChange)
	case command.Maintenance != nil:
		err = t.applyMaintenance(command.Maintenance)
	case command.UpgradeFormat != 0:
		err = t.upgradeFormat(command.UpgradeFormat)
	case command.AddDataKey != nil:
		err = t.addDataKey(command.AddDataKey)
	case command.Initialize != nil:
		err = model.Errorf(model.CodeInvalidRequest, "the cluster is already initialized")
	default:
		err = model.Errorf(model.CodeInvalidRequest, "the command has no operation")
	}
	return result, err
}
