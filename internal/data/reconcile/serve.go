package reconcile

import (
	"context"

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

// ServeFetch reads and verifies the blobs that a peer's backfill asks for, in the order of the disk and
// as operations of job. Those that remain when ctx ends get CodeOverloaded. The caller releases the payload.
func ServeFetch(
	ctx context.Context, store *blobstore.Store, job *diskqueue.Job, request *wire.FetchBlobsRequest,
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
	for _, index := range store.SortByPosition(refs) {
		label, err := readRequestedBlob(ctx, store, job, refs[index], contents[index])
		response.Results[index] = wire.FetchResult{Code: model.CodeOf(err), Bucket: label.Bucket, Key: label.Key}
		if len(label.Descriptor) > 0 {
			response.Descriptors[index] = label.Descriptor
		}
	}
	job.Finish()
	payload.Bytes = payload.Bytes[:0]
	for index, content := range contents {
		if response.Results[index].Code == "" {
			payload.Bytes = append(payload.Bytes, content...)
		}
	}
	return response, payload, nil
}

// readRequestedBlob fills destination with a blob's bytes, and returns its label.
func readRequestedBlob(
	ctx context.Context, store *blobstore.Store, job *diskqueue.Job, ref model.BlobRef, destination []byte,
) (blobstore.Blob, error) {
	switch stored, err := store.Stat(ref.ID); {
	case err != nil:
		return blobstore.Blob{}, err
	case stored != ref:
		return blobstore.Blob{}, model.Errorf(model.CodeBlobCorrupt, "blob %s has another size or checksum", ref.ID)
	case ctx.Err() != nil:
		return blobstore.Blob{}, model.Errorf(model.CodeOverloaded, "the fetch has timed out")
	}
	return store.GetWithLabel(job, ref.ID, destination)
}
