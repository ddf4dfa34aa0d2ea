package objects

import (
	"context"
	"crypto/md5"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
)

// ShareBlobs is Put for a version with the blobs, the entity tag and the checksum of source, and ignores
// request.Payload. It contacts no data node. It needs model.Format6, and may fail with indexcmd.ErrSourceNotShareable.
func (s *Store) ShareBlobs(
	ctx context.Context, request PutRequest, sourceBucket model.BucketID, source *model.Object,
) (*model.Object, error) {
	command := request.buildCommand(model.Object{
		Size: source.Size, MD5: source.MD5, PartCount: source.PartCount, Checksum: source.Checksum,
		Attributes: request.Attributes,
	})
	command.PutObject.SharedSource = &indexcmd.SharedSource{
		Key: indexcmd.ObjectKey{Bucket: sourceBucket, Key: source.Key}, Version: source.Version,
	}
	result, err := s.index.CommitFor(ctx, request.Requester, command)
	if err != nil {
		return nil, err
	}
	object := command.PutObject.Object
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
