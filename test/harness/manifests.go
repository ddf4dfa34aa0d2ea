package harness

import (
	"fmt"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/ops/fsck"
)

// ResolveObject returns the manifest of a key's current object.
func (c *Cluster) ResolveObject(bucket, key string) *model.Object {
	query := indexquery.Query{Resolve: &indexquery.ResolveQuery{Bucket: bucket, Key: key}}
	result, _, err := c.ConnectMetadata().Query(c.t.Context(), query)
	require.NoError(c.t, err)
	return result.Object
}

// WaitUntilCollected waits until no data node has any of blobs.
func (c *Cluster) WaitUntilCollected(blobs []model.BlobRef) {
	client := c.ConnectMetadata()
	WaitUntil(c.t, func() error {
		missing, _, err := fsck.FindMissingBlobs(c.t.Context(), client, blobs)
		if err == nil && len(missing) < len(blobs) {
			err = fmt.Errorf("%d of %d blobs are collected", len(missing), len(blobs))
		}
		return err
	})
}
