package rewind

import (
	"context"
	"fmt"
	"slices"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/ops/indexread"
)

// An inventory names its destination by ID, and a bucket returns with a new one.

// redirectInventories points every inventory whose destination the run has created again at the new bucket.
func (r *rewinder) redirectInventories(ctx context.Context) error {
	listing, _, err := indexread.RunQuery(ctx, r.cluster, indexquery.Query{ListBuckets: true})
	for _, bucket := range listing.Buckets {
		for _, inventory := range bucket.Inventories {
			id, isRecreated := r.recreatedIDs[inventory.Destination.BucketID]
			if !isRecreated {
				continue
			}
			inventory.Destination.BucketID = id
			change := &indexcmd.InventoryChange{ID: inventory.ID, Inventory: &inventory}
			update := &indexcmd.UpdateBucket{Bucket: bucket.ID, Inventory: change}
			if _, err := r.cluster.Commit(ctx, indexcmd.Command{UpdateBucket: update}); err != nil {
				return fmt.Errorf("update the inventory %s of bucket %q: %w", inventory.ID, bucket.Name, err)
			}
		}
	}
	return err
}

// reportBrokenInventories covers the destinations that this run has not created. A bucket that has the name of one
// may belong to somebody else.
func (r *rewinder) reportBrokenInventories(ctx context.Context) error {
	if r.IsDryRun {
		return nil
	}
	listing, _, err := indexread.RunQuery(ctx, r.cluster, indexquery.Query{ListBuckets: true})
	for _, bucket := range listing.Buckets {
		for _, inventory := range bucket.Inventories {
			isDestination := func(other model.Bucket) bool { return other.ID == inventory.Destination.BucketID }
			if (r.Bucket == "" || r.Bucket == bucket.Name) && !slices.ContainsFunc(listing.Buckets, isDestination) {
				difference := fmt.Sprintf("bucket %s: the destination of inventory %s was deleted; "+
					"put that configuration again", bucket.Name, inventory.ID)
				r.report.Differences = append(r.report.Differences, difference)
				r.OnDifference(difference)
			}
		}
	}
	return err
}
