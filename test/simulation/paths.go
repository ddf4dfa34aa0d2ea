package simulation

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"

	"github.com/fxamacker/cbor/v2"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
)

// Path is a rarely taken branch of the product or of the fault schedule.
type Path int

const (
	pathLeaderChange Path = iota
	pathReadRefused
	pathRetryDeduplicated
	pathBatchRefused
	pathConflict
	pathBelowFloor
	pathMissingAck
	pathOldEpoch
	pathUploadExpired
	pathSnapshotInstalled
	pathPrefetch
	pathMemberInterrupted
	pathMemberReplaced
	pathRollbackDetected
	pathWitnessFallback
	pathStalledLeader
	pathSubstitute
	pathFormerOwnerReleased
	pathNodeRetired
	pathRetirementCanceled
	pathBackfillFetch
	pathLossReported
	pathCorruptionDetected
	pathDiskFailed
	pathCrashInsideWrite
	pathLateWrite
	pathWrongIndex
	pathOrphanDeleted
	pathPurgedDeleted
	pathMovedDeleted
	pathUploadCompleted
	pathVersionDeleted
	pathMembersChanged
	pathSafeStatus
	pathLookupWithoutLeader
	pathLookupHedged
	pathLookupUnconfirmed
	pathProbeDuringMemberChange
	pathCachedConfigOutdated
	pathAudit
	pathVersionExpired
	pathBatchShared
	pathDelayedConflict
	pathAbandonedDropped
	pathBackdated
	pathLaterAttemptWon
	pathAttemptSuperseded
	pathStampRefused
	pathLogNodesChanged
	pathEpochBegun
	pathEpochOvertaken
	pathFrameRefused
	pathLogGap
	pathLogRestarted
	pathTailFull
	pathTailReleased
	pathStoredWithoutReplacedNodes
	pathLogConfirmed
	pathRecoveryBlobReleased
	pathLookupUnstored
	pathUnstoredView
	pathUnstoredMap
	pathMetaDisksLost
	pathFencedByLog
	pathRestored
	pathRestoreInterrupted
	pathRestoreCompared
	pathSegmentReplayed
	pathEntryTakenBack
	pathFormerGroupReturned
	// The remaining paths need stripes.
	pathStripeRewritten
	pathStripeOvertaken
	pathStripeWithoutAck
	pathCodedReplicaDeleted
	pathCodedRead
	pathCodeChanged
	pathSlotMoved
	pathFragmentDecoded
	pathSafeStripe
	pathCount
)

// pathDescriptions names each path, and gives the part of the log message, if any, that shows it.
var pathDescriptions = [pathCount]struct{ name, logMessage string }{
	pathLeaderChange:               {name: "leader change"},
	pathReadRefused:                {name: "read refused without a majority"},
	pathRetryDeduplicated:          {name: "resent batch deduplicated"},
	pathBatchRefused:               {name: "late batch refused"},
	pathConflict:                   {name: "mutation rejected as a conflict"},
	pathBelowFloor:                 {name: "blob rejected below the floor"},
	pathMissingAck:                 {name: "blob rejected for its acknowledgements"},
	pathOldEpoch:                   {name: "blob rejected for its epoch"},
	pathUploadExpired:              {name: "upload expired"},
	pathSnapshotInstalled:          {"snapshot installed", "installed a snapshot"},
	pathPrefetch:                   {name: "rows prefetched"},
	pathMemberInterrupted:          {name: "power loss inside a snapshot install or a truncation"},
	pathMemberReplaced:             {"member rejoined as a learner", "returned without its Raft state"},
	pathRollbackDetected:           {"rollback of a member detected", "has lost acknowledged log entries"},
	pathWitnessFallback:            {"member started on witnesses alone", "relying on witnesses"},
	pathStalledLeader:              {"stalled leader handed over", "the disk has stalled"},
	pathSubstitute:                 {name: "substitute owner assigned"},
	pathFormerOwnerReleased:        {name: "former owners released"},
	pathNodeRetired:                {name: "retirement finished"},
	pathRetirementCanceled:         {name: "finished retirement canceled"},
	pathBackfillFetch:              {name: "backfill fetch"},
	pathLossReported:               {"confirmation revoked after a loss", "found missing or corrupt blobs"},
	pathCorruptionDetected:         {name: "corrupt blob detected"},
	pathDiskFailed:                 {"data disk failed", "disk failed"},
	pathCrashInsideWrite:           {name: "power loss inside a data disk operation"},
	pathLateWrite:                  {name: "write completed below the floor"},
	pathWrongIndex:                 {name: "answer from a wrong index"},
	pathOrphanDeleted:              {name: "orphan deleted"},
	pathPurgedDeleted:              {name: "purged blob deleted"},
	pathMovedDeleted:               {name: "moved blob deleted"},
	pathUploadCompleted:            {name: "multipart upload completed"},
	pathVersionDeleted:             {name: "version deleted"},
	pathMembersChanged:             {name: "member added or removed during the faults"},
	pathSafeStatus:                 {name: "SAFE status compared with the disks"},
	pathLookupWithoutLeader:        {name: "lookup confirmed without a leader"},
	pathLookupHedged:               {name: "lookup hedged"},
	pathLookupUnconfirmed:          {name: "lookup repeated with ReadIndex"},
	pathProbeDuringMemberChange:    {name: "probe from a member that lacks a membership change"},
	pathCachedConfigOutdated:       {name: "cached configuration found outdated"},
	pathAudit:                      {name: "answer of a lagging member audited"},
	pathVersionExpired:             {name: "version expired"},
	pathBatchShared:                {name: "batch shared by several commands"},
	pathDelayedConflict:            {name: "delayed mutation refused after a conflict"},
	pathAbandonedDropped:           {name: "abandoned mutation dropped"},
	pathBackdated:                  {name: "overtaken PUT backdated"},
	pathLaterAttemptWon:            {name: "blob stored by a hedge or a retry"},
	pathAttemptSuperseded:          {name: "held request refused by the attempt rule"},
	pathStampRefused:               {name: "commit refused for the clocks"},
	pathLogNodesChanged:            {name: "log nodes changed"},
	pathEpochBegun:                 {"epoch of the recovery log begun", "began an epoch"},
	pathEpochOvertaken:             {"leader overtaken by a higher epoch", "has promised a higher epoch"},
	pathFrameRefused:               {name: "frame refused for its epoch"},
	pathLogGap:                     {"frame that skips entries", "the recovery log has a gap"},
	pathLogRestarted:               {name: "recovery log restarted from a new checkpoint"},
	pathTailFull:                   {name: "tail file without room for clients"},
	pathTailReleased:               {name: "frames of a former log node released"},
	pathStoredWithoutReplacedNodes: {name: "entries stored on the next log nodes for a lost quorum"},
	pathLogConfirmed:               {name: "lost log nodes given up by the operator"},
	pathRecoveryBlobReleased:       {name: "segment or checkpoint released"},
	pathLookupUnstored:             {name: "lookup of a key with an unstored change"},
	pathUnstoredView:               {name: "read answered from a view with unstored entries"},
	pathUnstoredMap:                {name: "unstored placement map sent"},
	pathMetaDisksLost:              {name: "metadata disks wiped or rolled back at once"},
	pathFencedByLog:                {name: "leader fenced by the recovery log"},
	pathRestored:                   {name: "exact restore completed"},
	pathRestoreInterrupted:         {name: "power loss inside a restore"},
	pathRestoreCompared:            {name: "restored index compared by checksum"},
	pathSegmentReplayed:            {name: "segment replayed by a restore"},
	pathEntryTakenBack:             {name: "applied entry taken back by a restore"},
	pathFormerGroupReturned:        {name: "replaced group started again"},

	pathStripeRewritten:     {name: "blob moved to another stripe"},
	pathStripeOvertaken:     {name: "stripe refused because a member has left the queue"},
	pathStripeWithoutAck:    {name: "stripe refused for a missing acknowledgement"},
	pathCodedReplicaDeleted: {name: "replica of a coded blob deleted"},
	pathCodedRead:           {name: "coded blob read"},
	pathCodeChanged:         {name: "stripe of another code"},
	pathSlotMoved:           {name: "slot moved"},
	pathFragmentDecoded:     {name: "fragment fetched for a repair"},
	pathSafeStripe:          {name: "stripe checked under the status SAFE"},
}

// NeedsStripes reports whether only RunStripes reaches the path.
func (p Path) NeedsStripes() bool { return p >= pathStripeRewritten }

func (p Path) String() string { return pathDescriptions[p].name }

// IsScripted reports whether a schedule of ListSchedules requires the path, which random faults reach too seldom.
func (p Path) IsScripted() bool {
	switch p {
	case pathLateWrite, pathFencedByLog, pathFrameRefused, pathEpochOvertaken, pathRetirementCanceled, pathLogGap,
		pathLogRestarted:
		return true
	default:
		return false
	}
}

func (s *simulation) countPath(path Path) { s.result.PathCounts[path]++ }

func (o *oracle) countRejection(command *indexcmd.Command, failure *model.Error) {
	switch isBlob := command.PutObject != nil || command.StageBlob != nil; {
	case command.AddStripe != nil:
		o.countStripeRejection(failure)
	case failure.Message == indexcmd.ErrSuperseded.Message:
		o.countPath(pathAttemptSuperseded)
	case failure.Code == model.CodeConflict:
		o.countPath(pathConflict)
	case isBlob && strings.Contains(failure.Message, "has generation"):
		o.countPath(pathBelowFloor)
	case isBlob && strings.Contains(failure.Message, "acknowledgement"):
		o.countPath(pathMissingAck)
	case isBlob && strings.Contains(failure.Message, "placed at epoch"):
		o.countPath(pathOldEpoch)
	}
}

// countRefusal takes the error with which the metadata client has completed a command.
func (s *simulation) countRefusal(failure *model.Error) {
	switch {
	case strings.Contains(failure.Message, "and would undo a newer one"):
		s.countPath(pathDelayedConflict)
	case strings.Contains(failure.Message, errDisconnected.Error()):
		s.countPath(pathAbandonedDropped)
	}
}

func (o *oracle) countMapPaths(previous, next *ring.Map) {
	for partition := range next.PartitionsChangedSince(previous.GetEpoch()) {
		if len(partition.FormerOwners) == 0 && len(previous.GetPartition(partition.ID).FormerOwners) > 0 {
			o.countPath(pathFormerOwnerReleased)
		}
		if partition.ID.IsSlot() {
			o.countSlotPaths(previous, partition)
		}
		for _, owner := range partition.Owners {
			if owner.SubstituteFor != 0 && owner.Since == next.GetEpoch() {
				o.countPath(pathSubstitute)
			}
		}
	}
	for node := range next.Nodes() {
		if node.State == ring.NodeRetired && previous.GetNode(node.ID).State != ring.NodeRetired {
			o.countPath(pathNodeRetired)
		}
	}
}

func (s *simulation) writeTrace(format string, arguments ...any) {
	if s.trace != nil {
		_, _ = fmt.Fprintf(s.trace, "%10.4f %s\n", s.now.Seconds(), fmt.Sprintf(format, arguments...))
	}
}

// traceBatch prints the batch in CBOR's diagnostic notation, whose keys are the field numbers.
func (s *simulation) traceBatch(logIndex model.LogIndex, batch *indexcmd.Batch, result *indexcmd.BatchResult) {
	if s.trace != nil {
		commands, _ := cbor.Diagnose(codec.Marshal(batch.Commands))
		outcome, _ := cbor.Diagnose(codec.Marshal(result))
		s.writeTrace("commit %d: %s -> %s", logIndex, commands, outcome)
	}
}

// logObserver is a slog.Handler that counts the paths that the product logs, and traces every record.
type logObserver struct {
	*simulation
	node string
}

func (s *simulation) newLogger(node string) *slog.Logger { return slog.New(logObserver{s, node}) }

func (logObserver) Enabled(_ context.Context, level slog.Level) bool { return level >= slog.LevelInfo }
func (l logObserver) WithAttrs([]slog.Attr) slog.Handler             { return l }
func (l logObserver) WithGroup(string) slog.Handler                  { return l }

func (l logObserver) Handle(_ context.Context, record slog.Record) error {
	for path, description := range pathDescriptions {
		if description.logMessage != "" && strings.Contains(record.Message, description.logMessage) {
			l.countPath(Path(path))
		}
	}
	if l.trace != nil {
		l.writeTrace("%s: %s %v", l.node, record.Message, slices.Collect(record.Attrs))
	}
	if strings.HasPrefix(record.Message, "blob is lost") && !l.oracle.isHistoryAbandoned && !l.oracle.hasLostReplicas {
		reportViolation("P1: %s declared a blob lost: %v", l.node, slices.Collect(record.Attrs))
	}
	return nil
}
