package reconcile

import (
	"photostore/internal/base/buffer"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/wire"
	"photostore/internal/data/blobstore"
)

// ServeFetch reads and verifies the blobs that a peer's backfill asks for. The caller releases the payload.
func ServeFetch(store *blobstore.Store, refs []model.BlobRef) (*wire.FetchBlobsResponse, *buffer.Buffer, error) {
	totalBytes := 0
	for _, ref := range refs {
		totalBytes += int(ref.Size)
	}
	if len(refs) > wire.MaxFetchCount || totalBytes > model.MaxBlobSize {
		return nil, nil, model.Errorf(model.CodeInvalidArgument, "a fetch of %d blobs and %d bytes exceeds the limits of %d and %d",
			len(refs), totalBytes, wire.MaxFetchCount, model.MaxBlobSize)
	}
	response := &wire.FetchBlobsResponse{Results: make([]wire.FetchResult, len(refs))}
	payload, offset := buffer.Get(totalBytes), 0
	for index, ref := range refs {
		result := &response.Results[index]
		stored, err := store.Stat(ref.ID)
		if err == nil && stored != ref {
			result.Code = model.CodeBlobCorrupt
			continue
		}
		if result.Code = model.CodeOf(store.Get(ref.ID, 0, payload.Bytes[offset:][:ref.Size])); result.Code == "" {
			// Intact bytes are worth copying even if the name beside them is damaged.
			result.Bucket, result.Key, _ = store.GetName(ref.ID)
			offset += int(ref.Size)
		}
	}
	payload.Bytes = payload.Bytes[:offset]
	return response, payload, nil
}
