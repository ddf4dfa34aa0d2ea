package deletionproof

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/seal"
	"photostore/internal/cluster/stripecode"
	"photostore/internal/cluster/wire"
	"photostore/internal/ops/indexread"
	"photostore/internal/ops/salvage"
)

// recordReadTimeout covers a node whose disk hangs.
const recordReadTimeout = time.Minute

// findRemovedAttributes returns those of versions whose last blob holds a tag or a header that they no longer have.
// That blob of each version is sealed. It has about one read in progress for each data node.
func findRemovedAttributes(
	ctx context.Context, index *metaclient.Client, versions []*model.Object,
) ([]*model.Object, error) {
	placementMap, err := index.RefreshMap(ctx)
	if err != nil {
		return nil, err
	}
	keys, _, err := indexread.ReadDataKeys(ctx, index)
	if err != nil {
		return nil, err
	}
	found := make([]*model.Object, len(versions))
	reads, readCtx := errgroup.WithContext(ctx)
	reads.SetLimit(max(1, len(slices.Collect(placementMap.Nodes()))))
	for position, version := range versions {
		reads.Go(func() error {
			// With an older map, each read would wait for a node that has been declared down since.
			placementMap, err := index.RefreshMap(readCtx)
			if err != nil {
				return err
			}
			lastBlob := version.Blobs[len(version.Blobs)-1].ID
			descriptor, err := readDescriptorFromHolders(readCtx, index, placementMap, keys, lastBlob)
			if err != nil {
				return fmt.Errorf("key %q: %w", version.Key, err)
			}
			if descriptor != nil && hasRemovedAttribute(descriptor, version.Attributes) {
				found[position] = version
			}
			return nil
		})
	}
	err = reads.Wait()
	return slices.DeleteFunc(found, func(version *model.Object) bool { return version == nil }), err
}

func hasRemovedAttribute(descriptor *seal.Descriptor, current model.Attributes) bool {
	if descriptor.Summary == nil {
		return false
	}
	sealed := descriptor.Summary.Attributes
	// Releases 0.3.0 and 0.4.0 linked salvaged copies into their buckets without the metadata of salvage.
	sealed.Headers = slices.DeleteFunc(slices.Clone(sealed.Headers),
		func(header model.Pair) bool { return strings.HasPrefix(header.Name, salvage.MetadataPrefix) })
	return !current.Includes(sealed)
}

func readDescriptorFromHolders(
	ctx context.Context, index *metaclient.Client, placementMap *ring.Map, keys map[model.DataKeyID]*model.DataKey,
	id model.BlobID,
) (*seal.Descriptor, error) {
	storedID, err := findStoredID(ctx, index, placementMap, id)
	if err != nil {
		return nil, err
	}
	partition := placementMap.LocateBlob(storedID)
	failures := fmt.Errorf("no data node has returned the descriptor of blob %s", id)
	for _, holder := range partition.ListHolders() {
		node := placementMap.GetNode(holder)
		if !node.IsRunning() {
			continue
		}
		stored, err := readRecord(ctx, index, node, wire.CopyPosition{Partition: partition.ID, ID: storedID})
		if err == nil && storedID.IsFragment() {
			// A fragment that was reconstructed has no descriptor, and so holds no attribute.
			var member stripecode.Label
			_, member, err = stripecode.DecodeLabel(
				stripecode.Label{Bucket: stored.Bucket, Key: stored.Key, Descriptor: stored.Descriptor})
			stored.Descriptor = member.Descriptor
		}
		var descriptor *seal.Descriptor
		if err == nil {
			_, descriptor, err = indexread.OpenDescriptor(stored, keys)
		}
		if err == nil {
			return descriptor, nil
		}
		failures = errors.Join(failures, fmt.Errorf("%s: %w", node.Name, err))
	}
	return nil, failures
}

// findStoredID returns the ID of the fragment that holds the blob id, or id if that has replicas.
func findStoredID(
	ctx context.Context, index *metaclient.Client, placementMap *ring.Map, id model.BlobID,
) (model.BlobID, error) {
	if placementMap.GetGroupCount() == 0 {
		return id, nil
	}
	result, _, err := index.Query(ctx, indexquery.Query{Stripes: []model.BlobID{id}})
	if err != nil || result.Stripes[0] == nil {
		return id, err
	}
	stripe := result.Stripes[0]
	return stripe.GetFragment(stripe.FindMember(id)).ID, nil
}

func readRecord(
	ctx context.Context, index *metaclient.Client, node *ring.Node, position wire.CopyPosition,
) (wire.StoredRecord, error) {
	ctx, cancel := context.WithTimeout(ctx, recordReadTimeout)
	defer cancel()
	request := &wire.ListCopiesRequest{
		DiskID: node.Disk, From: position, EndPartition: position.Partition + 1, Limit: 1,
	}
	page, err := wire.MethodListRecords.Call(ctx, index.GetTransport(), node.Address, request)
	if err != nil {
		return wire.StoredRecord{}, err
	}
	if len(page.Records) == 0 || page.Records[0].Ref.ID != position.ID {
		return wire.StoredRecord{}, errors.New("the disk has no copy")
	}
	return page.Records[0], nil
}
