package wire

import (
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
)

// MethodFetchBlobs copies whole blobs between data nodes. The response's payload is the concatenation
// of the blobs that were read without an error. It fails with CodeOverloaded while the source has
// no background budget.
var MethodFetchBlobs = rpc.Method[FetchBlobsRequest, FetchBlobsResponse]{Name: "blob.fetch", Lane: rpc.LaneBackground}

// MaxFetchCount bounds the blobs of a FetchBlobsRequest. Their total size is at most model.MaxBlobSize.
const MaxFetchCount = 512

// FetchBlobsRequest names blobs as the index describes them.
type FetchBlobsRequest struct {
	DiskID model.DiskID    `cbor:"1,keyasint"`
	Blobs  []model.BlobRef `cbor:"2,keyasint"`
	// LostCopyCount is the most live copies that a partition of Blobs lacks. It raises the priority of the reads.
	LostCopyCount int `cbor:"65,keyasint,omitempty"`
}

// SumBlobSizes returns the total size of the blobs.
func (r *FetchBlobsRequest) SumBlobSizes() (totalBytes int) {
	for _, ref := range r.Blobs {
		totalBytes += int(ref.Size)
	}
	return totalBytes
}

// MeasurePayload is SumBlobSizes, with an error if the request exceeds the limits.
func (r *FetchBlobsRequest) MeasurePayload() (int, error) {
	totalBytes := r.SumBlobSizes()
	if len(r.Blobs) > MaxFetchCount || totalBytes > model.MaxBlobSize {
		return 0, model.Errorf(model.CodeInvalidArgument,
			"a fetch of %d blobs and %d bytes exceeds the limits of %d and %d",
			len(r.Blobs), totalBytes, MaxFetchCount, model.MaxBlobSize)
	}
	return totalBytes, nil
}

// FetchBlobsResponse has one result for each requested blob, in order.
type FetchBlobsResponse struct {
	Results []FetchResult `cbor:"1,keyasint"`
	// Descriptors holds the blobs' descriptors by their index in Results.
	Descriptors map[int][]byte `cbor:"2,keyasint,omitempty"`
}

// FetchResult is the name under which a blob was stored, or the class of the error that reading it
// gave. An empty Bucket without a Code means intact bytes whose name and descriptor are unreadable.
type FetchResult struct {
	_      struct{} `cbor:",toarray"`
	Code   model.Code
	Bucket string
	Key    string
}
