package deletionproof

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/ops/indexread"
)

// descriptorSearch finds the attributes that were removed before model.Format4, and that blobs still hold. The index
// has no record of them, so it compares the versions with their descriptors on the data disks.
type descriptorSearch struct {
	index    *metaclient.Client
	settings *model.Settings
	// The remaining fields describe one bucket.
	heldCount int
	example   string
	readErr   error
}

func (c *checker) newDescriptorSearch(ctx context.Context) (*descriptorSearch, error) {
	result, _, err := c.index.Query(ctx, indexquery.Query{Settings: true})
	return &descriptorSearch{index: c.index, settings: result.Settings}, err
}

// searchKeys fails only if the index does not answer. It ends with the first unreadable descriptor of a bucket.
// It also corrects TagsReplacedAt in keys.
func (s *descriptorSearch) searchKeys(ctx context.Context, bucket string, keys []indexread.KeyHistory) error {
	if s.settings.Format4Generation == 0 || s.readErr != nil {
		return nil
	}
	var lookups []indexquery.ResolveQuery
	for _, history := range keys {
		for _, listed := range history {
			lookups = append(lookups, indexquery.ResolveQuery{Bucket: bucket, Key: listed.Key, Version: listed.Version})
		}
	}
	versions, err := indexread.ResolveVersions(ctx, s.index, lookups)
	if err != nil {
		return err
	}
	s.discardAssumedSealedTags(keys, versions)
	versions = slices.DeleteFunc(versions, func(version *model.Object) bool {
		return version == nil || !s.settings.HasUntrackedDescriptor(version)
	})
	if len(versions) == 0 {
		return nil
	}
	held, err := findRemovedAttributes(ctx, s.index, versions)
	if s.readErr = err; len(held) > 0 {
		s.heldCount, s.example = s.heldCount+len(held), cmp.Or(s.example, held[0].Key)
	}
	return ctx.Err()
}

// discardAssumedSealedTags limits TagsReplacedAt to the former tags in the index, unless the last blob has
// model.Format4. The index assumes that an older blob holds every tag that its version had at the upgrade.
// versions has one element, which may be nil, for each version in keys.
func (s *descriptorSearch) discardAssumedSealedTags(keys []indexread.KeyHistory, versions []*model.Object) {
	for _, history := range keys {
		for index, version := range versions[:len(history)] {
			if version == nil || !version.History.HasRemovedSealedTag() {
				continue
			}
			lastIndex := len(version.Blobs) - 1
			if lastIndex < 0 || version.Blobs[lastIndex].ID.GetGeneration() < s.settings.Format4Generation {
				indexed := model.AttributeHistory{Former: version.History.Former}
				history[index].TagsReplacedAt = indexed.GetTagsReplacedAt()
			}
		}
		versions = versions[len(history):]
	}
}

// takeHolders ends the search of a bucket.
func (s *descriptorSearch) takeHolders(bucket string) (holders []Holder) {
	if s.heldCount > 0 {
		holders = append(holders, Holder{KindBucket, bucket, fmt.Sprintf(
			"the blobs of %d versions from before format 4, such as %q, hold tags or metadata that were removed; "+
				"remove those versions, copy each of up to 8 MiB onto itself, or rotate the data key and re-encrypt",
			s.heldCount, s.example)})
	}
	if s.readErr != nil {
		holders = append(holders, Holder{
			KindBucket, bucket,
			"its blobs from before format 4 may hold removed tags: " +
				strings.ReplaceAll(s.readErr.Error(), "\n", "; "),
		})
	}
	*s = descriptorSearch{index: s.index, settings: s.settings}
	return holders
}
