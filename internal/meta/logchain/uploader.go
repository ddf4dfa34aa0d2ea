package logchain

import (
	"context"
	"errors"
	"sync"
	"time"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
	"photostore/internal/cluster/wire"
)

var errUploadReplaced = errors.New("the upload of a later checkpoint has begun")

// Uploader runs a member's uploads of checkpoints. An upload can take hours, so it does not end with the call or the
// term of the leader that started it. It ends once its checkpoint is no longer the pending one.
type Uploader struct {
	// Upload stores the pending checkpoint id.
	Upload func(ctx context.Context, id *recoverylog.CheckpointID) (*recoverylog.CheckpointRef, error)
	// GetPending returns recoverylog.Chain.Pending of the member's own index, which may lag.
	GetPending func() recoverylog.CheckpointID
	// Stopped is closed when the member stops.
	Stopped <-chan struct{}

	mutex  sync.Mutex
	newest *checkpointUpload
}

type checkpointUpload struct {
	id     recoverylog.CheckpointID
	cancel context.CancelCauseFunc
	// result and err are valid once done is closed.
	done   chan struct{}
	result *recoverylog.CheckpointRef
	err    error
}

// AwaitCheckpoint serves wire.MethodAwaitCheckpoint.
func (u *Uploader) AwaitCheckpoint(
	ctx context.Context, request *wire.AwaitCheckpointRequest,
) (*recoverylog.CheckpointRef, error) {
	upload := u.findOrStartUpload(ctx, *request)
	if upload == nil {
		return nil, model.Errorf(model.CodeNotFound, "the member has no upload of checkpoint %d", request.ID)
	}
	select {
	case <-upload.done:
		return upload.result, upload.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (u *Uploader) findOrStartUpload(ctx context.Context, request wire.AwaitCheckpointRequest) *checkpointUpload {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	switch {
	case u.newest != nil && u.newest.id == request.ID:
		return u.newest
	case !request.StartsUpload:
		return nil
	case u.newest != nil:
		u.newest.cancel(errUploadReplaced)
	}
	ctx, cancel := context.WithCancelCause(context.WithoutCancel(ctx))
	upload := &checkpointUpload{id: request.ID, cancel: cancel, done: make(chan struct{})}
	go func() {
		defer close(upload.done)
		if upload.result, upload.err = u.Upload(ctx, &request.ID); upload.err == nil {
			upload.result.ErasedUntil = min(upload.result.ErasedUntil, request.MaxErasedUntil)
		}
	}()
	go func() { cancel(u.watchUpload(upload)) }()
	u.newest = upload
	return upload
}

// watchUpload returns once upload has ended, or with the reason to end it.
func (u *Uploader) watchUpload(upload *checkpointUpload) error {
	for wasPending, ticks := false, time.Tick(tickInterval); ; {
		isPending := u.GetPending() == upload.id
		if wasPending && !isPending {
			return errUploadReplaced
		}
		wasPending = isPending
		select {
		case <-ticks:
		case <-u.Stopped:
			return nil
		case <-upload.done:
			return nil
		}
	}
}
