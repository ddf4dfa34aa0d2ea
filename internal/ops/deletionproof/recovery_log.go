package deletionproof

import (
	"slices"
	"time"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
)

// checkRecoveryLog returns a generation that covers the segments and checkpoints with the keys that were deleted
// before removedBefore, once their blobs have left the index. The data nodes erase them like any other blobs.
func checkRecoveryLog(log indexquery.QueryResult, removedBefore time.Time) (model.Generation, []Holder) {
	position := slices.IndexFunc(log.RecoveryReleases,
		func(release recoverylog.Release) bool { return release.ErasedUntil >= removedBefore.UnixMilli() })
	if position < 0 {
		return 0, []Holder{{Kind: KindRecoveryLog, Reason: "the data nodes keep the deleted keys and attributes, " +
			"encrypted, until the first checkpoint after a metadata node has erased them"}}
	}
	// A generation can end in the millisecond of the release.
	generation, isPurged := findPurgedGeneration(log.GenerationLog, log.RecoveryReleases[position].ReleasedAt+1)
	if !isPurged {
		return 0, []Holder{{Kind: KindRecoveryLog, Reason: "the data nodes keep its former checkpoint for the " +
			"grace period after " + formatTime(log.RecoveryReleases[position].ReleasedAt)}}
	}
	return generation, nil
}
