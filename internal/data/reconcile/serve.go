package reconcile

import (
	"context"
	"slices"

	"photostore/internal/base/buffer"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/wire"
	"photostore/internal/data/blobstore"
	"photostore/internal/data/diskqueue"
)

// GetFetchClass returns the class of a fetch's reads, whose floor rises with the number of lost copies.
func GetFetchClass(request *wire.FetchBlobsRequest) diskqueue.Class {
	switch {
	case request.LostCopyCount > 1:
		return diskqueue.Urgent
	case request.LostCopyCount == 1:
		return diskqueue.Repair
	}
	return diskqueue.Routine
}

// ServeFetch reads and verifies the blobs that a peer's backfill asks for. Those that remain when ctx ends
// get CodeOverloaded. The caller releases the payload.
func ServeFetch(
	ctx context.Context, store *blobstore.Store, request *wire.FetchBlobsRequest,
) (*wire.FetchBlobsResponse, *buffer.Buffer, error) {
	totalBytes, err := request.MeasurePayload()
	if err != nil {
		return nil, nil, err
	}
	refs := request.Blobs
	response := &wire.FetchBlobsResponse{Results: make([]wire.FetchResult, len(refs)), Descriptors: map[int][]byte{}}
	payload, contents := buffer.Get(totalBytes), make([][]byte, len(refs))
	unused := payload.Bytes
	for index, ref := range refs {
		contents[index], unused = unused[:ref.Size], unused[ref.Size:]
	}
	store.FetchBlobs(ctx, GetFetchClass(request), refs, func(index int, blob blobstore.Blob, err error) {
		response.Results[index] = wire.FetchResult{Code: model.CodeOf(err), Bucket: blob.Bucket, Key: blob.Key}
		if len(blob.Descriptor) > 0 {
			response.Descriptors[index] = slices.Clone(blob.Descriptor)
		}
		copy(contents[index], blob.Data)
	})
	payload.Bytes = payload.Bytes[:0]
	for index, content := range contents {
		if response.Results[index].Code == "" {
			payload.Bytes = append(payload.Bytes, content...)
		}
	}
	return response, payload, nil
}
