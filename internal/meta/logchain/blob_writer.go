// Package logchain writes and reads the segments and checkpoints of the recovery log.
//
// Both are streams of ordinary sealed blobs, so repair, rebalancing, the scrub and collection apply to them
// unchanged. A frame names the newest segment, and each segment names its predecessor and a checkpoint:
//
//	checkpoint ◀─────────┬───────────┐
//	    ... ◀── segment ◀── segment ◀── frames in the tail files
//
// The index lists their blobs (recoverylog.Chain), but a Reader needs neither it nor a placement map.
package logchain

import (
	"context"
	"sync"

	"golang.org/x/sync/errgroup"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
)

// BlobStore stores blobs as a gateway does.
type BlobStore interface {
	// WriteRecoveryBlob seals and stores content, of 1 to model.MaxContentSize bytes, and commits it for owner.
	// It returns owner with its Blob and Seal.
	WriteRecoveryBlob(
		ctx context.Context, owner indexcmd.AddRecoveryBlob, content []byte,
	) (indexcmd.AddRecoveryBlob, error)
}

// blobWriter cuts a stream into blobs.
type blobWriter struct {
	ctx     context.Context
	store   BlobStore
	owner   indexcmd.AddRecoveryBlob
	uploads *errgroup.Group
	pending []byte

	// mutex guards list, which has an element for each upload that has started.
	mutex sync.Mutex
	list  recoverylog.BlobList
}

// writeStream stores the output of write, which is not empty, with up to concurrency blobs in flight.
func writeStream(
	ctx context.Context, store BlobStore, owner indexcmd.AddRecoveryBlob, concurrency int,
	write func(*blobWriter) error,
) (recoverylog.BlobList, error) {
	w := &blobWriter{store: store, owner: owner}
	w.uploads, w.ctx = errgroup.WithContext(ctx)
	w.uploads.SetLimit(concurrency)
	writeErr := write(w)
	if writeErr == nil && len(w.pending) > 0 {
		w.startUpload()
	}
	if err := w.uploads.Wait(); err != nil {
		return recoverylog.BlobList{}, err
	}
	return w.list, writeErr
}

func writeBytes(
	ctx context.Context, store BlobStore, owner indexcmd.AddRecoveryBlob, content []byte,
) (recoverylog.BlobList, error) {
	return writeStream(ctx, store, owner, 1, func(w *blobWriter) error {
		_, err := w.Write(content)
		return err
	})
}

func (w *blobWriter) Write(data []byte) (count int, err error) {
	for count < len(data) {
		if err := w.ctx.Err(); err != nil {
			return count, err
		}
		// A stream beyond one blob is probably long, and growing each buffer would copy it four times.
		if w.pending == nil && len(w.list.Blobs) > 0 {
			w.pending = make([]byte, 0, model.MaxContentSize)
		}
		size := min(len(data)-count, model.MaxContentSize-len(w.pending))
		w.pending, count = append(w.pending, data[count:count+size]...), count+size
		if len(w.pending) == model.MaxContentSize {
			w.startUpload()
		}
	}
	return count, nil
}

func (w *blobWriter) startUpload() {
	w.mutex.Lock()
	content, position := w.pending, len(w.list.Blobs)
	w.pending = nil
	w.list.Blobs, w.list.Seals = append(w.list.Blobs, model.BlobRef{}), append(w.list.Seals, model.Seal{})
	w.mutex.Unlock()
	w.uploads.Go(func() error {
		added, err := w.store.WriteRecoveryBlob(w.ctx, w.owner, content)
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.list.Blobs[position], w.list.Seals[position] = added.Blob, added.Seal
		return err
	})
}
