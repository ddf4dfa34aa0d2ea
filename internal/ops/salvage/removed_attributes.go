package salvage

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/seal"
)

// FindRemovedAttributes returns those of versions whose last blob holds a tag or a header that they no longer have.
// That blob of each version is sealed. It has about one read in progress for each data node.
func FindRemovedAttributes(
	ctx context.Context, index *metaclient.Client, versions []*model.Object,
) ([]*model.Object, error) {
	placementMap, err := index.RefreshMap(ctx)
	if err != nil {
		return nil, err
	}
	keys, _, err := readDataKeys(ctx, index)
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
	sealed := &descriptor.Summary.Attributes
	if descriptor.IsSalvageCopy {
		sealed = buildOriginalAttributes(descriptor.Summary, OutcomeCopied)
	}
	return !isSubset(sealed.Tags, current.Tags) || !isSubset(sealed.Headers, current.Headers)
}

func isSubset(subset, superset []model.Pair) bool {
	return !slices.ContainsFunc(subset, func(pair model.Pair) bool { return !slices.Contains(superset, pair) })
}
