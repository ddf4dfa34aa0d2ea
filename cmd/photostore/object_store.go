package main

import (
	"context"
	"fmt"
	"io"

	"photostore/internal/cluster/keyring"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/gateway/dataclient"
	"photostore/internal/gateway/objects"
)

// maxTransferCount bounds the objects that an admin command reads and writes at once.
const maxTransferCount = 64

// objectStore lets an admin command read and write objects as a gateway does.
type objectStore struct {
	// A copy holds a reader's memory while it waits for a writer's, so each has its own.
	readers, writers *objects.Store
}

// newObjectStore needs a client from connectForObjects.
func newObjectStore(client *metaclient.Client) *objectStore {
	keys := keyring.New(client)
	blobs := dataclient.New(dataclient.Config{
		Maps: client, Transport: client.GetTransport(), Keys: keys, Stripes: client, ReadsFromAnyNode: true,
	})
	newStore := func() *objects.Store {
		return objects.NewStore(client, blobs, keys, objects.NewMemory(maxTransferCount*2*model.MaxBlobSize, nil, nil))
	}
	return &objectStore{readers: newStore(), writers: newStore()}
}

// writeVersion is a salvage.WriteFunc.
func (s *objectStore) writeVersion(
	ctx context.Context, bucket *model.Bucket, version *model.Object, content io.Reader,
) error {
	_, err := s.writers.Put(ctx, objects.PutRequest{
		Requester: metaclient.NoRequester, Bucket: bucket, Key: version.Key, Attributes: version.Attributes,
		Payload: objects.Payload{Reader: content, Size: version.Size, ChecksumAlgorithm: version.Checksum.Algorithm},
	})
	return err
}

// resealVersion stores the content of version again, under the current data key.
func (s *objectStore) resealVersion(ctx context.Context, bucket *model.Bucket, version *model.Object) error {
	content, err := s.readers.OpenReader(ctx, version, 0, version.Size)
	if err != nil {
		return err
	}
	defer content.Close()
	return s.writers.ReplaceBlobs(ctx, bucket, version, content)
}

func checkTransferCount(concurrency int) error {
	if concurrency < 1 || concurrency > maxTransferCount {
		return fmt.Errorf("--concurrency is %d, expected 1 to %d", concurrency, maxTransferCount)
	}
	return nil
}
