package reconcile

import (
	"photostore/internal/base/buffer"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/wire"
	"photostore/internal/data/blobstore"
)

// ServeFetch reads and verifies the blobs that a peer's backfill asks for. The caller releases the payload.
func ServeFetch(
	store *blobstore.Store, request *wire.FetchBlobsRequest,
) (*wire.FetchBlobsResponse, *buffer.Buffer, error) {
	totalBytes, err := request.MeasurePayload()
	if err != nil {
		return nil, nil, err
	}
	refs := request.Blobs
	response := &wire.FetchBlobsResponse{Results: make([]wire.FetchResult, len(refs)), Descriptors: map[int][]byte{}}
	payload, offset := buffer.Get(totalBytes), 0
	for index, ref := range refs {
		result := &response.Results[index]
		stored, err := store.Stat(ref.ID)
		if err == nil && stored != ref {
			result.Code = model.CodeBlobCorrupt
			continue
		}
		var label blobstore.Blob
		if err == nil {
			label, err = readBlobAndLabel(store, ref.ID, payload.Bytes[offset:][:ref.Size])
		}
		*result = wire.FetchResult{Code: model.CodeOf(err), Bucket: label.Bucket, Key: label.Key}
		if len(label.Descriptor) > 0 {
			response.Descriptors[index] = label.Descriptor
		}
		if err == nil {
			offset += int(ref.Size)
		}
	}
	payload.Bytes = payload.Bytes[:offset]
	return response, payload, nil
}

// readBlobAndLabel fills destination with a blob's bytes. It returns an empty label if only the
// label is damaged, since the bytes may be the last intact ones.
func readBlobAndLabel(store *blobstore.Store, id model.BlobID, destination []byte) (blobstore.Blob, error) {
	if err := store.Get(id, 0, destination); err != nil {
		return blobstore.Blob{}, err
	}
	label, err := store.GetLabel(id)
	if model.CodeOf(err) == model.CodeBlobCorrupt {
		return blobstore.Blob{}, nil
	}
	return label, err
}
