package objects

import (
	"context"
	"crypto/md5"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/gateway/dataclient"
)

// ShareBlobs is Put for a version with the blobs, the entity tag and the checksum of source, and ignores
// request.Payload. It writes only an indexcmd.CopyRecord, without which the data disks would not know the copy's key.
// It needs model.Format6, and may fail with indexcmd.ErrSourceNotShareable.
func (s *Store) ShareBlobs(
	ctx context.Context, request PutRequest, sourceBucket model.BucketID, source *model.Object,
) (*model.Object, error) {
	summary := model.Object{
		Size: source.Size, MD5: source.MD5, PartCount: source.PartCount, Checksum: source.Checksum,
		Attributes: request.Attributes,
	}
	record := transfer{store: s, requester: request.Requester}
	record.sealer.common.IsCopyRecord = true
	content, err := (&model.Object{Size: source.Size, Blobs: source.Blobs, Seals: source.Seals}).MarshalBinary()
	if err != nil {
		return nil, err
	}
	if err := record.sealer.start(ctx, s, request.Bucket.Name, request.Key); err != nil {
		return nil, err
	}
	described := summary
	if sourceBucket == request.Bucket.ID && source.Key == request.Key &&
		request.Attributes.Includes(source.Attributes) {
		// The index may keep the history of source, which would not know the tags as sealed.
		described.Attributes.Tags = nil
	}
	blob := record.sealer.sealContent(content, &described)
	defer blob.releaseBuffer()
	result, err := record.writeAndCommit(ctx, blob, func(stored dataclient.StoredBlob) (indexcmd.Command, error) {
		command := request.buildCommand(summary)
		command.PutObject.SharedSource = &indexcmd.SharedSource{
			Key: indexcmd.ObjectKey{Bucket: sourceBucket, Key: source.Key}, Version: source.Version,
			Record: &indexcmd.CopyRecord{
				Blob: stored.Ref, Seal: record.sealer.seals[0], Placement: stored.Placement,
				FirstSharedBlob: source.Blobs[0].ID,
			},
		}
		if request.Source.KeepsTags {
			command.PutObject.SharedSource.Record.KeptTags = described.Attributes.Tags
		}
		return command, nil
	})
	if err != nil {
		return nil, err
	}
	object := request.buildCommand(summary).PutObject.Object
	object.Blobs, object.Seals, object.Parts = source.Blobs, source.Seals, source.Parts
	object.Version, object.IsNullVersion, object.ModifiedAt = result.Version, result.IsNullVersion, result.ModifiedAt
	return &object, nil
}

// HashContent returns the hashes that Put would compute for the bytes of content.
func HashContent(content *Reader, algorithm model.ChecksumAlgorithm) (PayloadHashes, error) {
	hashes := &digester{algorithm: algorithm, checksum: NewChecksumHash(algorithm), inlineMD5: md5.New()}
	_, err := content.WriteTo(hashes)
	return hashes.computeHashes(), err
}

// Write implements io.Writer for a digester without backgroundMD5.
func (d *digester) Write(data []byte) (int, error) {
	d.addBytes(data)
	return len(data), nil
}
