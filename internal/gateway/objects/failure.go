package objects

import (
	"context"
	"time"

	"photostore/internal/cluster/model"
)

// failureRecordTimeout bounds the delay that recordFailure adds to an error other than a failed precondition.
const failureRecordTimeout = time.Second

// recordFailure stores a blob without content that tells salvage that the request has failed with cause, and
// returns the error for the client. Without that blob, the disks show a whole upload, which a restore would make
// current. It goes to the disks of the last blob if possible, and is collected with it as an orphan.
//
// A precondition that verifyCondition has found satisfied can still fail at the commit. The client is told
// that only once the blob is durable.
func (t *transfer) recordFailure(ctx context.Context, cause error) error {
	if !t.sealer.common.RecordsFailure || !t.sealer.hasLastBlob {
		return cause
	}
	ctx = context.WithoutCancel(ctx)
	if !isPreconditionFailure(cause) {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, failureRecordTimeout)
		defer cancel()
	}
	data := allocateBlob(0)
	defer data.Release()
	recorder := t.sealer
	recorder.common.Failure, recorder.seals, recorder.label.Sibling = model.CodeOf(cause), nil, t.lastBlobID
	blob := recorder.prepareBlob(data, nil)
	blob.sealInPlace()
	if _, err := t.store.blobs.WriteBlob(ctx, blob.label, blob.data); err != nil && isPreconditionFailure(cause) {
		return model.Errorf(model.CodeUnavailable, "the data nodes did not store the refusal of the write: %v", err)
	}
	return cause
}
