package objects

import (
	"bytes"
	"context"
	"io"
	"slices"
	"time"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/seal"
)

// ReplaceBlobs stores content, which is the body of version, under the current data key, and gives the
// version those blobs. It fails with model.CodePreconditionFailed if the version has been removed or
// has other blobs by then. version has a blob.
func (s *Store) ReplaceBlobs(
	ctx context.Context, bucket *model.Bucket, version *model.Object, content io.Reader,
) (err error) {
	// The descriptor names the algorithm for salvage. The value of a multipart object may be composite.
	var expected model.Checksum
	if len(version.Checksum.Value) > 0 {
		expected = version.Checksum
	}
	verifyHashes := func(hashes PayloadHashes) error {
		if version.PartCount == 0 && hashes.MD5 != version.MD5 {
			return model.Errorf(model.CodeBlobCorrupt, "the content has MD5 %x, expected %x", hashes.MD5, version.MD5)
		}
		if version.PartCount == 0 && !bytes.Equal(hashes.Checksum.Value, expected.Value) {
			return model.Errorf(model.CodeBlobCorrupt, "the content has checksum %x, expected %x",
				hashes.Checksum.Value, expected.Value)
		}
		return nil
	}
	upload := transfer{
		store: s, requester: metaclient.NoRequester, bucket: bucket, key: version.Key,
		payload: Payload{
			Reader: content, Size: version.Size, ChecksumAlgorithm: expected.Algorithm, Verify: verifyHashes,
		},
		sealer: sealer{attributes: version.Attributes, original: version, common: seal.Descriptor{
			ResealedVersion: version.Version, FirstWrittenAt: time.UnixMilli(version.ModifiedAt).UnixMicro(),
			ReplacedBlob: version.Blobs[0].ID,
		}},
	}
	defer func() {
		upload.endRenewals()
		if err != nil && upload.uploadID != 0 {
			err = upload.abandonInternalUpload(ctx, err)
		}
	}()
	if err := upload.beginReplacement(ctx, version); err != nil {
		return err
	}
	_, err = upload.storeAndCommit(ctx,
		func(_ PayloadHashes, blobs []model.BlobRef, placement *indexcmd.PlacementProof) indexcmd.Command {
			return indexcmd.Command{ReplaceBlobs: &indexcmd.ReplaceBlobs{
				Target:  indexcmd.ObjectKey{Bucket: bucket.ID, Key: version.Key},
				Version: version.Version, IfFirstBlob: version.Blobs[0].ID,
				Blobs: blobs, Seals: upload.sealer.seals, Placement: placement, Upload: upload.uploadID,
				SealedTags: version.Attributes.Tags,
			}}
		})
	return err
}

// beginReplacement creates the internal upload, and then checks that version still has its blobs. If a client deletes
// the version, the new blobs therefore belong to an upload that began before that, which the proof of erasure awaits.
func (t *transfer) beginReplacement(ctx context.Context, version *model.Object) error {
	if err := t.ensureUpload(ctx); err != nil {
		return err
	}
	result, _, err := t.store.index.Query(ctx, indexquery.Query{
		Resolve:        &indexquery.ResolveQuery{Bucket: t.bucket.Name, Key: t.key, Version: version.Version},
		IgnoresClosure: true,
	})
	if err == nil && (result.Object == nil || !slices.Equal(result.Object.Blobs, version.Blobs)) {
		return model.Errorf(model.CodePreconditionFailed,
			"version %d has been removed, or has other blobs", version.Version)
	}
	return err
}
