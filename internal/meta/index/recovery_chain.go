package index

import (
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
	"photostore/internal/meta/index/query"
	"photostore/internal/meta/index/rows"
)

// GetRecoveryChain returns the segments and checkpoints of the newest view. The caller must not modify them.
func (x *Index) GetRecoveryChain() *recoverylog.Chain { return &x.state.Load().RecoveryChain }

// GetCommandCount returns rows.Header.CommandCount of the newest view.
func (x *Index) GetCommandCount() uint64 { return x.state.Load().CommandCount }

// GetNewestSegment returns recoverylog.FrameHeader.NewestSegment for a frame that follows the stored entry at
// previous. A segment is added only once the addition of its predecessor is stored.
func (x *Index) GetNewestSegment(previous model.LogIndex) recoverylog.SegmentRef {
	chain := x.GetRecoveryChain()
	if chain.NewestRecordedAt > previous {
		return chain.Former
	}
	return chain.Newest
}

// ListDataKeys returns the keys of the newest view. The caller must not modify them.
func (x *Index) ListDataKeys() []model.DataKey { return x.state.Load().DataKeys.Keys }

// recoveryBlobCache holds the result of ListRecoveryBlobs for one state of the chain.
type recoveryBlobCache struct {
	recordedAt model.LogIndex
	hasGarbage bool
	blobs      []model.BlobRef
}

// ListRecoveryBlobs returns the unreleased blobs of the segments and checkpoints, as of the newest segment.
// The caller must not modify them.
func (x *Index) ListRecoveryBlobs() ([]model.BlobRef, error) {
	chain, cached := x.GetRecoveryChain(), x.recoveryBlobs.Load()
	if cached != nil && cached.recordedAt == chain.NewestRecordedAt && cached.hasGarbage == chain.HasGarbage {
		return cached.blobs, nil
	}
	cached = &recoveryBlobCache{recordedAt: chain.NewestRecordedAt, hasGarbage: chain.HasGarbage}
	err := x.ReadView(func(v *query.View) {
		for _, table := range []rows.Table{rows.TableSegmentBlob, rows.TableCheckpointBlob} {
			for key, value := range v.ScanPrefix(table.EncodePrefix()) {
				cached.blobs = append(cached.blobs, v.DecodeBlob(key, value))
			}
		}
	})
	if err == nil {
		x.recoveryBlobs.Store(cached)
	}
	return cached.blobs, err
}

// ListObjectDigests is ListDigests without the recovery log. Its blobs are replaced within a day, so moving
// partitions to even them out would be wasted.
func (x *Index) ListObjectDigests() []model.Digest {
	blobs, _ := x.ListRecoveryBlobs() // Without them, the digests are only slightly too high.
	digests := x.ListDigests()
	for _, blob := range blobs {
		if len(digests) > 0 && digests[blob.ID.Partition(len(digests))].Bytes >= int64(blob.Size) {
			digests[blob.ID.Partition(len(digests))].Remove(blob.ID, blob.Size)
		}
	}
	return digests
}
