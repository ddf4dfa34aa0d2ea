package salvage

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"photostore/internal/base/buffer"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/stripecode"
	"photostore/internal/cluster/wire"
	"photostore/internal/ops/fsck"
	"photostore/internal/ops/indexread"
)

const (
	// membersPerQuery bounds one call to the index.
	membersPerQuery    = 500
	rewriteConcurrency = 16
)

// scanStripes adds to the record table each member of an unindexed stripe that no version names.
func (s *salvager) scanStripes(ctx context.Context, compared fsck.Index, records *recordTable, unlinked blobSet) error {
	failures, err := fsck.WalkUnindexedStripes(ctx, compared, func(stripes []*fsck.UnindexedStripe) error {
		var members []*record
		for _, found := range stripes {
			for shard, label := range found.Labels {
				if len(found.Nodes[shard]) == 0 && !isDecodable(&found.FoundStripe) {
					continue // These disks have nothing of the member, as after a partial collection of the stripe.
				}
				stored := wire.StoredRecord{
					Ref:    found.Stripe.Members[shard],
					Bucket: label.Bucket, Key: label.Key, Descriptor: label.Descriptor,
				}
				members = append(members, &record{StoredRecord: stored, Stripe: &found.FoundStripe})
			}
		}
		for group := range slices.Chunk(members, membersPerQuery) {
			if err := s.addUnnamedMembers(ctx, compared, records, group, unlinked); err != nil {
				return err
			}
		}
		return nil
	})
	for id, failure := range failures {
		if node := s.reachableNodes[id]; node != nil {
			s.recordUnreachableNode(node, failure)
		}
	}
	return err
}

func isDecodable(found *fsck.FoundStripe) bool {
	storedCount := 0
	for _, nodes := range found.Nodes {
		storedCount += min(1, len(nodes))
	}
	return storedCount >= len(found.Stripe.Members)
}

func (s *salvager) addUnnamedMembers(
	ctx context.Context, compared fsck.Index, records *recordTable, members []*record, unlinked blobSet,
) error {
	ids, queries := make([]model.BlobID, len(members)), make([]indexquery.Query, len(members))
	for index, member := range members {
		ids[index] = member.Ref.ID
		queries[index].Partition = &indexquery.PartitionQuery{
			Partition: s.placementMap.LocateBlob(member.Ref.ID).ID, From: member.Ref.ID, Limit: 1,
		}
	}
	results, _, err := compared.QueryAll(ctx, append(queries, indexquery.Query{Stripes: ids}))
	if err != nil {
		return err
	}
	for _, result := range results {
		if result.Error != nil {
			return result.Error
		}
	}
	for index, member := range members {
		rows := results[index].Partition.Blobs
		member.IsIndexed = results[len(members)].Stripes[index] != nil || (len(rows) > 0 && rows[0].ID == ids[index])
		if !member.IsIndexed || unlinked.contains(ids[index]) {
			if err := records.addRecord(member); err != nil {
				return err
			}
		}
	}
	return nil
}

// wasRewritten reports whether u is the former bytes of one of versions, which DropLostObjects has stored again.
// The restored index then has the upload, although it has none of its blobs.
func (u *upload) wasRewritten(versions []*model.Object, backupGeneration model.Generation) bool {
	isFromStripe := func(r record) bool { return r.Stripe != nil && r.Ref.ID.GetGeneration() <= backupGeneration }
	return u.summary != nil &&
		slices.ContainsFunc(u.pieces, func(p *piece) bool { return slices.ContainsFunc(p.records, isFromStripe) }) &&
		slices.ContainsFunc(versions, func(version *model.Object) bool {
			return version.Size == u.getSize() && version.MD5 == u.summary.MD5
		})
}

// readMember returns the stored bytes of a member from its own fragment, or else decodes them.
func (r *diskReader) readMember(
	ctx context.Context, member model.BlobRef, found *fsck.FoundStripe,
) (*buffer.Buffer, error) {
	stripe, target := found.Stripe, found.Stripe.FindMember(member.ID)
	data, failures := r.readAnyCopy(ctx, stripe.GetFragment(target), found.Nodes[target])
	if failures == nil {
		return data, nil
	}
	pieces, missingCount := make([][]byte, len(found.Nodes)), len(stripe.Members)
	for shard, nodes := range found.Nodes {
		fragment := stripe.GetFragment(shard)
		if shard == target || fragment.Size == 0 || missingCount == 0 {
			continue
		}
		data, err := r.readAnyCopy(ctx, fragment, nodes)
		if failures = errors.Join(failures, err); err == nil {
			defer data.Release()
			pieces[shard], missingCount = data.Bytes[:min(fragment.Size, member.Size)], missingCount-1
		}
	}
	decoded, err := stripecode.Decode(stripe, target, stripecode.Range{Length: int(member.Size)}, pieces)
	if err != nil {
		return nil, fmt.Errorf("decode blob %s: %w", member.ID, errors.Join(err, failures))
	}
	return buffer.Wrap(decoded), nil
}

// rewriteVersions gives each of versions new replicas. It skips one that has changed since it was read.
func rewriteVersions(
	ctx context.Context, buckets *bucketCache, versions []fsck.DisplacedVersion, replaceBlobs WriteFunc,
) error {
	if len(versions) == 0 {
		return nil
	}
	reader := &diskReader{transport: buckets.index.GetTransport()}
	var err error
	if reader.placementMap, err = buckets.index.RefreshMap(ctx); err != nil {
		return err
	}
	if reader.keys, _, err = indexread.ReadDataKeys(ctx, buckets.index); err != nil {
		return err
	}
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(rewriteConcurrency)
	for _, version := range versions {
		workers.Go(func() error {
			bucket, err := buckets.findBucket(ctx, version.Bucket)
			if bucket != nil && err == nil {
				pieces := listPieces(version.Sources, version.Object.Seals)
				content := &contentReader{ctx: ctx, disks: reader, pieces: pieces}
				err = replaceBlobs(ctx, bucket, version.Object, content)
			}
			if code := model.CodeOf(err); err == nil || code == model.CodePreconditionFailed {
				return nil
			}
			return fmt.Errorf("store %q again from stripes that the index lacks: %w",
				version.Bucket+"/"+version.Object.Key, err)
		})
	}
	return workers.Wait()
}

func listPieces(sources []fsck.BlobSource, seals model.Seals) (pieces []*piece) {
	for index, source := range sources {
		stored := record{StoredRecord: wire.StoredRecord{Ref: source.Ref}, Nodes: source.Nodes, Stripe: source.Stripe}
		pieces = append(pieces, &piece{records: []record{stored}, seal: seals.GetSeal(index)})
	}
	return pieces
}
