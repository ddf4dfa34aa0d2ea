package main

import (
	"context"
	"fmt"
	"io"

	"photostore/internal/cluster/keyring"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/seal"
	"photostore/internal/gateway/dataclient"
	"photostore/internal/gateway/objects"
	"photostore/internal/ops/salvage"
)

// maxTransferCount bounds the objects that an admin command reads and writes at once.
const maxTransferCount = 64

// objectStore lets an admin command read and write objects as a gateway does.
type objectStore struct {
	index *metaclient.Client
	// A copy holds a reader's memory while it waits for a writer's, so each has its own.
	readers, writers *objects.Store
}

// newObjectStore needs a client from connectForObjects.
func newObjectStore(client *metaclient.Client) *objectStore {
	keys := keyring.New(client)
	blobs := dataclient.New(dataclient.Config{Maps: client, Transport: client.GetTransport(), Keys: keys})
	newStore := func() *objects.Store {
		return objects.NewStore(client, blobs, keys, objects.NewMemory(maxTransferCount*2*model.MaxBlobSize, nil, nil))
	}
	return &objectStore{index: client, readers: newStore(), writers: newStore()}
}

// WriteVersion implements salvage.Writer.
func (s *objectStore) WriteVersion(ctx context.Context, version salvage.Version) error {
	if err := fillPartChecksums(version); err != nil {
		return err
	}
	_, err := s.writers.Put(ctx, objects.PutRequest{
		Requester: metaclient.NoRequester, Key: version.Key, Attributes: version.Attributes,
		Bucket: &model.Bucket{ID: version.Bucket, Name: version.OriginalBucketName}, IsSalvageCopy: true,
		Condition: version.Condition, Original: version.Multipart,
		Payload: objects.Payload{
			Reader: version.Content, Size: version.Size, ChecksumAlgorithm: version.ChecksumAlgorithm,
		},
	})
	return err
}

// fillPartChecksums completes version.Multipart if its client has named the algorithm only at the completion.
func fillPartChecksums(version salvage.Version) error {
	if version.Multipart == nil || version.Multipart.Checksum.Algorithm == model.ChecksumNone {
		return nil
	}
	for index, part := range version.Multipart.Parts {
		if len(part.Checksum) > 0 {
			continue
		}
		hash := objects.NewChecksumHash(version.Multipart.Checksum.Algorithm)
		if _, err := io.Copy(hash, version.OpenPart(part.Number)); err != nil {
			return fmt.Errorf("compute the checksum of part %d: %w", part.Number, err)
		}
		version.Multipart.Parts[index].Checksum = hash.Sum(nil)
	}
	return nil
}

// ReplaceBlobs implements salvage.Writer.
func (s *objectStore) ReplaceBlobs(
	ctx context.Context, bucket *model.Bucket, version *model.Object, content io.Reader, origin salvage.UploadOrigin,
) error {
	firstWrittenAt, timeOffset, err := salvage.ReadEffectiveTime(ctx, s.index, bucket.Name, version)
	if err != nil {
		return err
	}
	originID, err := salvage.ReadOriginID(ctx, s.index, bucket, version, origin)
	if err != nil {
		return err
	}
	return s.writers.ReplaceBlobs(ctx, bucket, version, content, seal.Descriptor{
		IsSalvageCopy: salvage.HoldsCopies(bucket), FirstWrittenAt: firstWrittenAt.UnixMicro(), OverdueTime: timeOffset,
		ReplacedSalt: origin.Salt, ReplacedSalvageID: origin.SalvageID, OriginID: originID,
	})
}

// resealVersion stores the content of version again, under the current data key.
func (s *objectStore) resealVersion(ctx context.Context, bucket *model.Bucket, version *model.Object) error {
	origin, err := salvage.ReadUploadOrigin(ctx, s.index, version)
	if err != nil {
		return err
	}
	content, err := s.readers.OpenReader(ctx, version, 0, version.Size)
	if err != nil {
		return err
	}
	defer content.Close()
	return s.ReplaceBlobs(ctx, bucket, version, content, origin)
}

func checkTransferCount(concurrency int) error {
	if concurrency < 1 || concurrency > maxTransferCount {
		return fmt.Errorf("--concurrency is %d, expected 1 to %d", concurrency, maxTransferCount)
	}
	return nil
}
