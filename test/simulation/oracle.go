package simulation

import (
	"bytes"
	"sort"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/wire"
	"photostore/internal/meta/consensus/replica"
	"photostore/internal/meta/index"
)

// oracle checks the invariants. It sees every applied proposal and every disk, and keeps its own
// model of keys, batches and blobs, which it derives from the commands and their results.
type oracle struct {
	*simulation
	// reference applies each committed proposal alone and never crashes. It supplies the map and
	// the floor at each log index, and the result that every member must compute.
	reference *index.Index
	logTree
	// log holds the final proposals, and lastIndex is the index of the last final entry.
	log       []committedEntry
	lastIndex model.LogIndex
	// witness is the newest entry that any member knows to be committed.
	witness             model.Witness
	leadersByTerm       map[uint64]string
	checksums           map[model.EntryID][]uint64
	wasMemberClockAhead bool

	mutationCount uint64
	// mutations holds the request for each command of each batch, or nil for an internal command.
	mutations    map[batchID][]*mutation
	firstResults map[batchID][]byte
	keys         map[string]*keyHistory
	// configs is never empty. lastChangeIndex is that of the last change to configs or to keys.
	configs         []configState
	lastChangeIndex model.LogIndex
	hasAudits       bool
	// membershipIndex is the newest that a member has applied.
	membershipIndex uint64

	contents map[model.BlobID][]byte
	blobs    map[model.BlobID]*blobRecord
	// indexed lists the blobs that have entered the index and were not purged, oldest first. Those that have entered a
	// stripe are in coded instead, and indexed has their fragments.
	indexed, coded []*blobRecord
	stripes        []*stripeRecord
	// recoveryBlobs lists every blob that a segment or checkpoint has had.
	recoveryBlobs []*blobRecord
	disks         map[model.DiskID]*dataDisk
	// parts holds the blob of each part of the multipart uploads.
	parts map[partID]model.BlobRef
	// uploadIndexes holds the log index that created each upload.
	uploadIndexes map[model.UploadID]model.LogIndex

	// isHistoryAbandoned is set by a restore that accepts a loss, after which the log and the model of keys and blobs
	// no longer apply. The oracle then checks only the status, and that protectedBlobs keep their copies.
	isHistoryAbandoned bool
	// hasLostReplicas is set once more than N-1 data disks are lost. Only the counts of copies are exempt then.
	hasLostReplicas bool
	protectedBlobs  blobSet
}

type committedEntry struct {
	model.Proposal
	// placement and floor are those after the entry.
	placementMap *ring.Map
	floor        model.Generation
}

type batchID struct{ session, sequence uint64 }

func newOracle(s *simulation) *oracle {
	reference, err := index.Open(index.Config{Directory: "reference", FS: vfs.NewMem(), CacheBytes: indexCacheBytes})
	requireSuccess(err, "open the reference index")
	return &oracle{
		uploadIndexes: map[model.UploadID]model.LogIndex{},
		simulation:    s, reference: reference, leadersByTerm: map[uint64]string{},
		checksums: map[model.EntryID][]uint64{}, logTree: newLogTree(),
		mutations: map[batchID][]*mutation{}, firstResults: map[batchID][]byte{}, keys: map[string]*keyHistory{},
		contents: map[model.BlobID][]byte{}, blobs: map[model.BlobID]*blobRecord{}, disks: map[model.DiskID]*dataDisk{},
		parts: map[partID]model.BlobRef{}, configs: []configState{{}},
	}
}

// countEntriesUpTo returns the number of committed proposals at or before logIndex.
func (o *oracle) countEntriesUpTo(logIndex model.LogIndex) int {
	return sort.Search(len(o.log), func(position int) bool { return o.log[position].Index > logIndex })
}

func (o *oracle) observeStatus(member string, status replica.Status, sent []replica.Envelope) {
	o.witness = o.witness.Merge(status.Witness)
	o.membershipIndex = max(o.membershipIndex, status.MembershipIndex)
	if !status.IsLeader || o.isHistoryAbandoned {
		return
	}
	for _, envelope := range sent {
		if message := envelope.Message; message.GetType() == raftpb.MsgApp && message.GetTerm() == status.Term {
			o.witness = o.witness.Merge(model.Witness{
				Group: status.Witness.Group, Term: status.Term, Index: model.LogIndex(message.GetCommit()),
			})
		}
	}
	if known, isKnown := o.leadersByTerm[status.Term]; !isKnown {
		o.leadersByTerm[status.Term] = member
		if len(o.leadersByTerm) > 1 {
			o.countPath(pathLeaderChange)
		}
	} else if known != member {
		reportViolation("I8: %s and %s both lead term %d", known, member, status.Term)
	}
}

func (o *oracle) observeChecksum(m *metaProcess, checksum wire.StateChecksum) {
	if o.isHistoryAbandoned {
		return
	}
	id := model.EntryID{Index: checksum.Index}
	id.Term, _ = m.storage.GetHistory().FindTerm(id.Index)
	values := append(o.checksums[id], checksum.Value)
	o.checksums[id] = values
	if values[0] != checksum.Value {
		reportViolation("the state of %s at log index %d has checksum %x, and another member's %x",
			m.host.name, checksum.Index, checksum.Value, values[0])
	}
}

// commitProposal adds the entry at lastIndex to the model, and returns the result of the reference.
func (o *oracle) commitProposal(data []byte) []byte {
	proposal := model.Proposal{Index: o.lastIndex, Data: data}
	previousTime := o.reference.GetClock().Time
	previousMap := o.reference.GetMap()
	results, err := o.reference.Apply([]model.Proposal{proposal}, model.AppliedPosition{Index: proposal.Index})
	requireSuccess(err, "apply a proposal to the reference")
	state := o.reference.GetState()
	o.log = append(o.log, committedEntry{
		Proposal: proposal, placementMap: o.reference.GetMap(), floor: state.Floor,
	})
	o.checkClusterTime(previousTime)
	_, _ = o.traceHash.Write(proposal.Data)

	var batch indexcmd.Batch
	var result indexcmd.BatchResult
	requireSuccess(codec.Unmarshal(proposal.Data, &batch), "decode a batch")
	requireSuccess(codec.Unmarshal(results[0], &result), "decode a batch result")
	o.traceBatch(proposal.Index, &batch, &result)
	id := batchID{batch.Session, batch.Sequence}
	switch first, isRetry := o.firstResults[id]; {
	case result.Error != nil:
		o.countPath(pathBatchRefused)
	case isRetry && batch.Session != 0 && !bytes.Equal(first, results[0]):
		reportViolation("I2: the retry of batch %x at log index %d did not return the first result", id, proposal.Index)
	case isRetry:
		o.countPath(pathRetryDeduplicated)
	default:
		o.firstResults[id] = results[0]
		for position := range batch.Commands {
			o.observeCommand(&batch.Commands[position], result.Results[position], o.findMutation(id, position))
		}
	}
	if limit := o.now * model.GenerationsPerGrace / o.settings.GCGrace; time.Duration(state.Generation) > limit {
		reportViolation("I4: the generation is %d after %v; expected at most %d", state.Generation, o.now, int64(limit))
	}
	if previousMap != nil && previousMap.GetEpoch() != state.Epoch {
		o.countMapPaths(previousMap, o.reference.GetMap())
		o.checkCopies()
	}
	return results[0]
}

// checkClusterTime requires a time that never decreases, and that is ahead only after a member's clock was.
func (o *oracle) checkClusterTime(previousTime int64) {
	clusterTime, trueTime := o.reference.GetClock().Time, o.readTrueTime().UnixMilli()
	if clusterTime < previousTime || (clusterTime > trueTime && !o.wasMemberClockAhead) {
		reportViolation("the cluster time went from %d to %d at the true time %d", previousTime, clusterTime, trueTime)
	}
}

func (o *oracle) findMutation(id batchID, position int) *mutation {
	if requests := o.mutations[id]; position < len(requests) {
		return requests[position]
	}
	return nil
}

func (o *oracle) observeCommand(command *indexcmd.Command, result indexcmd.CommandResult, request *mutation) {
	switch {
	case result.Error != nil:
		o.countRejection(command, result.Error)
	case command.PutObject != nil:
		blobs := command.PutObject.Object.Blobs
		o.stageBlob(blobs[len(blobs)-1].ID, command.PutObject.Upload, command.PutObject.Placement)
		o.linkBlobs(blobs, command.PutObject.Upload)
		if command.IsBackdated {
			o.backdateVersion(request, command.PutObject, result.Version)
		} else {
			o.addVersion(request, command.PutObject.Object, result.Version)
		}
	case command.CreateUpload != nil:
		o.uploadIndexes[result.Upload] = o.lastIndex
	case command.DeleteObject != nil:
		o.deleteObject(request, command.DeleteObject.Version, result.Version)
	case command.PutPart != nil:
		o.putPart(command.PutPart)
	case command.CompleteUpload != nil:
		o.addVersion(request, o.completeUpload(command.CompleteUpload), result.Version)
	case command.AddStripe != nil:
		o.addStripe(command.AddStripe)
	case command.StageBlob != nil:
		o.stageBlob(command.StageBlob.Blob.ID, command.StageBlob.Upload.ID, command.StageBlob.Placement)
	case command.Maintenance != nil && command.Maintenance.PurgeBlobs:
		o.observePurge()
	case command.Maintenance != nil && command.Maintenance.ExpireUpload != nil:
		o.countPath(pathUploadExpired)
	case command.Maintenance != nil && command.Maintenance.ExpireVersion != nil:
		o.observeExpiry(command.Maintenance.ExpireVersion)
	case command.Maintenance != nil && command.Maintenance.RecoveryLog != nil:
		o.observeRecoveryStep(command.Maintenance.RecoveryLog)
	case command.SetLogNodes != nil && command.SetLogNodes.Replaces != 0:
		o.countPath(pathLogNodesChanged)
	default:
		o.observeConfigCommand(command)
	}
}
