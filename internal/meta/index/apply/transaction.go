// Package apply holds the replicated rules of the index: what each command checks and which rows it writes.
//
// Every member must compute the same rows and results from the same log. This package therefore has no
// storage engine, clock, randomness or goroutine, which test/imports_test.go enforces. A change to a rule
// takes effect only from a new model.Format on.
package apply

import (
	"fmt"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/change"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/rows"
)

// Writer collects the writes of a transaction, which are stored atomically. Its methods keep no
// reference to their arguments.
type Writer interface {
	SetRow(key, value []byte)
	DeleteRow(key []byte)
	// DeleteRange removes the rows from lower to before upper, which lie in one table.
	DeleteRange(lower, upper []byte)
}

// Statistics counts commands for the metrics.
type Statistics struct {
	CommandCount int
	// Rejections has the error code of each command that failed.
	Rejections []model.Code
	// Deletions counts the versions that have left each bucket, by its name.
	Deletions map[string]*DeletionCounts
}

// Transaction collects the effects of one Apply. Its reads see its own writes.
//
// Every command makes all its checks before its first write, so one that fails changes nothing.
// A command's error is a *model.Error for its client. A storage error is kept by rows.Reader, and
// discards all writes.
type Transaction struct {
	rows.State
	*Caches
	rows.Reader
	writer Writer
	// Statistics describes the commands so far.
	Statistics Statistics

	// CurrentRows and AbsentBlobs hold the prefetched rows. Writes keep them up to date.
	CurrentRows map[indexcmd.ObjectKey]*rows.Version
	AbsentBlobs map[model.BlobID]bool
	// UnchangedScopes is prefetched too. It has for some scopes a date from which on they have no row.
	UnchangedScopes map[rows.PeriodScope]uint32
	// changedDigests may name a partition more than once.
	changedDigests []model.PartitionID
	openedUsage    map[model.BucketID]*indexquery.Usage
	// changedBuckets is nil until the transaction has its own copy of rows.ConfigRecords.
	changedBuckets map[string]struct{}
	// ownsEventQueues means that the transaction has its own copy of them.
	ownsEventQueues bool

	batch batchScope
}

// batchScope describes the batch that is being applied, and the effects that its end stores.
type batchScope struct {
	index model.LogIndex
	// command is the one that is being applied, at position.
	command  *indexcmd.Command
	position int
	// knownIndex and deadlineIndex belong to the command that is being applied. See indexcmd.Batch.
	knownIndex, deadlineIndex model.LogIndex
	// ignoresQuota and conflictsWithBatch are those of the command that is being applied.
	ignoresQuota, conflictsWithBatch bool
	// clientTime is Batch.Time, and time the timestamp of the batch's records.
	clientTime, time int64
	// replacedIndexes has keyState.WrittenIndex for each key whose current version the batch has changed.
	replacedIndexes map[indexcmd.ObjectKey]model.LogIndex
	changes         []rows.ChangeHash
	// idleDeleteCount is the number of changes whose command has found nothing to delete.
	idleDeleteCount int
	// work is what the commands so far have spent of MaxWorkPerBatch.
	work          int
	releasedBlobs []model.BlobRef
	// events is keyed by change.Queue.ID. eventCount is the next change.Event.Position.
	events     map[uint64][]change.Event
	eventCount int
}

// Begin starts the transaction that leads from previous to position. source must show the writes that
// writer has received. The transaction modifies caches, but not previous.
func Begin(
	previous *rows.State, caches *Caches, source rows.Source, writer Writer, position model.AppliedPosition,
) *Transaction {
	t := &Transaction{
		State:       *previous,
		Caches:      caches,
		Reader:      rows.Reader{Source: source, HistoryGaps: caches.gaps},
		writer:      writer,
		CurrentRows: map[indexcmd.ObjectKey]*rows.Version{},
		openedUsage: map[model.BucketID]*indexquery.Usage{},
		batch:       batchScope{replacedIndexes: map[indexcmd.ObjectKey]model.LogIndex{}},
	}
	t.Position = position
	return t
}

// Finish writes the rows that many commands share, closes the source and returns the new state. After an
// error the writes must be discarded, and the caches are invalid.
func (t *Transaction) Finish() (*rows.State, error) {
	t.storeDigests()
	t.storeUsage()
	t.storeBuckets()
	t.setRecord(rows.TableHeader.EncodePrefix(), &t.Header)
	return new(t.State), t.Close()
}

func (t *Transaction) setRow(key, value []byte) { t.writer.SetRow(key, value) }

func (t *Transaction) setRecord(key []byte, record any) { t.setRow(key, codec.Marshal(record)) }

func (t *Transaction) deleteRow(key []byte) { t.writer.DeleteRow(key) }

// deleteRange removes the rows from lower to before upper. Range deletions slow every read, so it
// writes none for an empty range.
func (t *Transaction) deleteRange(lower, upper []byte) {
	if value, _ := t.ReadFirst(lower, upper); value != nil {
		t.writer.DeleteRange(lower, upper)
	}
}

func (t *Transaction) assignID() uint64 {
	t.LastID++
	return t.LastID
}

// DecodedBatch is a proposal's batch, or the reason why it has none.
type DecodedBatch struct {
	indexcmd.Batch
	err error
}

// DecodeBatch decodes the data of a proposal.
func DecodeBatch(data []byte) *DecodedBatch {
	decoded := new(DecodedBatch)
	decoded.err = codec.Unmarshal(data, &decoded.Batch)
	return decoded
}

// ListEffects returns the effect of each command. A proposal that has no batch counts as global.
func (b *DecodedBatch) ListEffects() []indexcmd.Effect {
	if b.err != nil {
		return []indexcmd.Effect{{IsGlobal: true}}
	}
	effects := make([]indexcmd.Effect, len(b.Commands))
	for i := range b.Commands {
		effects[i] = b.Commands[i].GetEffect()
	}
	return effects
}

// ApplyProposal applies the batch at log index, which it may modify, and returns an encoded indexcmd.BatchResult.
func (t *Transaction) ApplyProposal(index model.LogIndex, decoded *DecodedBatch) []byte {
	batch := &decoded.Batch
	switch {
	case decoded.err != nil:
		return encodeRefusal(model.CodeInvalidRequest, "cannot decode the proposal as a batch: %v", decoded.err)
	case batch.Version > int(model.NewestFormat):
		// Refusing it would make this member diverge from those that understand it.
		t.RecordError(fmt.Errorf("log index %d has batch version %d, expected at most %d: upgrade this member",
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

func (t *Transaction) applyFirstBatch(index model.LogIndex, batch *indexcmd.Batch) []byte {
	if len(batch.Commands) != 1 || batch.Commands[0].Initialize == nil {
		return encodeRefusal(model.CodeUnavailable, "the cluster is not initialized")
	}
	t.batch.index, t.batch.time = index, batch.Time
	err := t.initializeCluster(batch.Cluster, batch.Commands[0].Initialize)
	if err == nil {
		err = t.addFirstDataKey(batch.Commands[0].FirstDataKey)
	}
	return codec.Marshal(indexcmd.BatchResult{Results: []indexcmd.CommandResult{{Error: model.ClassifyError(err)}}})
}

func encodeRefusal(code model.Code, format string, arguments ...any) []byte {
	return codec.Marshal(indexcmd.BatchResult{Error: model.Errorf(code, format, arguments...)})
}

func (t *Transaction) applyCommands(index model.LogIndex, batch *indexcmd.Batch) []byte {
	t.batch.index, t.batch.clientTime, t.batch.time = index, batch.Time, t.advanceTime(batch)
	t.batch.work = 0
	results := make([]indexcmd.CommandResult, len(batch.Commands))
	for i := range batch.Commands {
		t.batch.command, t.batch.position, t.batch.knownIndex = &batch.Commands[i], i, batch.KnownIndex
		if ownIndex, isDelayed := batch.DelayedKnownIndexes[i]; isDelayed && t.Format >= model.Format2 {
			t.batch.knownIndex = ownIndex
		}
		t.batch.deadlineIndex = t.batch.knownIndex
		if deadlineIndex, isRaised := batch.DeadlineIndexes[i]; isRaised {
			t.batch.deadlineIndex = deadlineIndex
		}
		t.batch.ignoresQuota = batch.Commands[i].IgnoresQuota
		t.batch.conflictsWithBatch = batch.Commands[i].ConflictsWithBatch
		result, err := t.applyAttempt(&batch.Commands[i])
		if err != nil {
			result = indexcmd.CommandResult{Error: model.ClassifyError(err)}
			t.Statistics.Rejections = append(t.Statistics.Rejections, result.Error.Code)
		}
		results[i] = result
	}
	t.storeChanges()
	t.storeChangeLog()
	t.storeEvents()
	t.storePendingDeletions()
	t.Statistics.CommandCount += len(results)
	batchResult := indexcmd.BatchResult{Results: results}
	if t.Format >= model.Format2 {
		batchResult.Index = index
	}
	return codec.Marshal(batchResult)
}

func (t *Transaction) applyCommand(command *indexcmd.Command) (result indexcmd.CommandResult, err error) {
	if err := t.checkAccess(command); err != nil {
		return result, err
	}
	if err := t.checkAdminScope(command); err != nil {
		return result, err
	}
	switch {
	case t.isBatchFull():
		err = errBatchFull
	case command.PutObject != nil && command.IsBackdated && t.Format >= model.Format3:
		return t.backdateObject(command.PutObject)
	case command.PutObject != nil:
		return t.putObject(command.PutObject)
	case command.DeleteObject != nil:
		return t.deleteObject(command.DeleteObject, t.batch.knownIndex, false)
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
	case command.ForbidBackdating != nil && t.Format >= model.Format3:
		err = t.forbidBackdating(*command.ForbidBackdating)
	case command.RecordRetry != nil && t.Format >= model.Format6:
		t.recordUniqueRetry(command.RecordRetry.UniqueCall, command.RecordRetry.Number)
	case command.CreateBucket != nil:
		err = t.createBucket(*command.CreateBucket)
	case command.UpdateBucket != nil:
		err = t.updateBucket(command.UpdateBucket)
	case command.DeleteBucket != nil:
		err = t.deleteBucket(*command.DeleteBucket)
	case command.CreateAccessKey != nil:
		err = t.createAccessKey(*command.CreateAccessKey)
	case command.UpdateAccessKey != nil && t.Format >= model.Format6:
		err = t.updateAccessKey(command.UpdateAccessKey)
	case command.RevokeAccessKey != nil:
		err = t.revokeAccessKey(*command.RevokeAccessKey)
	case command.UpdateSettings != nil:
		err = t.updateSettings(command.UpdateSettings)
	case command.MapChange != nil:
		err = t.changeMap(command.MapChange)
	case command.UpdateMirror != nil && t.Format >= model.Format3:
		return t.updateMirror(command.UpdateMirror)
	case command.UpdateDestination != nil && t.Format >= model.Format6:
		err = t.updateDestination(command.UpdateDestination)
	case command.AcknowledgeEvents != nil && t.Format >= model.Format6:
		t.acknowledgeEvents(command.AcknowledgeEvents)
	case command.SetClock != nil && t.Format >= model.Format5:
		return t.setClock(command.SetClock)
	case command.UpdateGateways != nil && t.Format >= model.Format3:
		t.updateGateways(command.UpdateGateways)
	case command.SetLogNodes != nil && t.Format >= model.Format5:
		err = t.setLogNodes(command.SetLogNodes)
	case command.AbandonLogNodes != nil && t.Format >= model.Format5:
		t.abandonLogNodes(command.AbandonLogNodes)
	case command.AddStripe != nil && t.Format >= model.Format6:
		err = t.addStripe(command.AddStripe)
	case command.RecordInventory != nil && t.Format >= model.Format6:
		t.recordInventory(command.RecordInventory)
	case command.BeginRewind != nil && t.Format >= model.Format6:
		return t.beginRewind(command.BeginRewind)
	case command.FinishRewind != nil && t.Format >= model.Format6:
		t.finishRewind(*command.FinishRewind)
	case command.Maintenance != nil:
		err = t.applyMaintenance(command.Maintenance)
	case command.UpgradeFormat != 0:
		if err = t.upgradeFormat(command.UpgradeFormat); err == nil {
			err = t.addFirstDataKey(command.FirstDataKey)
		}
	case command.AddDataKey != nil:
		err = t.addDataKey(command.AddDataKey)
	case command.Initialize != nil:
		err = model.Errorf(model.CodeInvalidRequest, "the cluster is already initialized")
	default:
		err = model.Errorf(model.CodeInvalidRequest, "the command has no operation")
	}
	return result, err
}
