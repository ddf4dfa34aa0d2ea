package salvage

import (
	"context"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/ops/indexread"
)

const (
	// oldRestoreIDGap is what a restore by release 0.1.0 or 0.2.0 added to the last ID. No cluster assigns as many.
	oldRestoreIDGap = 1 << 40
	// minLineageID is below every ID after a restore or an adoption by a later release, which derives it from the time.
	minLineageID = 1 << 50
)

// readLastRestoredID returns the highest ID that the backup of the first restore in chain can have had, or zero after
// an adoption. Releases 0.1.0 and 0.2.0 recorded no restore point, but the IDs show the gaps of their restores.
func readLastRestoredID(ctx context.Context, index indexread.Index, chain indexquery.RestoreChain) (uint64, error) {
	if chain[0].LastID != 0 {
		return chain[0].LastID, nil
	}
	if len(chain) > 1 {
		return inferLastRestoredID(chain[1].LastID), nil
	}
	result, _, err := indexread.RunQuery(ctx, index, indexquery.Query{LastID: true})
	return inferLastRestoredID(result.LastID), err
}

// inferLastRestoredID takes an ID of a lineage without a restore point.
func inferLastRestoredID(id uint64) uint64 {
	if id >= minLineageID {
		return 0
	}
	return id - id%oldRestoreIDGap
}
