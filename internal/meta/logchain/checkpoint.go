package logchain

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/klauspost/compress/s2"

	"photostore/internal/base/codec"
	"photostore/internal/base/wait"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
)

// An upload has one blob in flight for each disksPerUpload data nodes, so it keeps few of the disks busy.
const (
	disksPerUpload       = 16
	maxUploadConcurrency = 8
)

// blobRetryTimeout bounds the attempts to store one blob. The member keeps unread files for five minutes.
const blobRetryTimeout = 4 * time.Minute

// retryingStore repeats a write after a transient error, as during an election. A blob whose commit had an unknown
// outcome belongs to the checkpoint although no manifest names it, and is released with it.
type retryingStore struct{ BlobStore }

func (s retryingStore) WriteRecoveryBlob(
	ctx context.Context, owner indexcmd.AddRecoveryBlob, content []byte,
) (indexcmd.AddRecoveryBlob, error) {
	var backoff wait.Backoff
	for deadline := time.Now().Add(blobRetryTimeout); ; {
		added, err := s.BlobStore.WriteRecoveryBlob(ctx, owner, content)
		if !model.IsTransient(err) || time.Now().After(deadline) ||
			wait.Sleep(ctx, backoff.Advance(tickInterval, maxRetryDelay)) != nil {
			return added, err
		}
	}
}

// UploadCheckpoint stores the output of export, compressed, as the pending checkpoint id.
func UploadCheckpoint(
	ctx context.Context, store BlobStore, id recoverylog.CheckpointID, diskCount int,
	export func(context.Context, io.Writer) (applied model.EntryID, _ error),
) (recoverylog.CheckpointRef, error) {
	uploaded, owner := recoverylog.CheckpointRef{ID: id}, indexcmd.AddRecoveryBlob{Checkpoint: id}
	store = retryingStore{store}
	concurrency := min(1+diskCount/disksPerUpload, maxUploadConcurrency)
	files, err := writeStream(ctx, store, owner, concurrency, func(w *blobWriter) (err error) {
		compressor := s2.NewWriter(w, s2.WriterConcurrency(1))
		if uploaded.Applied, err = export(ctx, compressor); err != nil {
			return err
		}
		return compressor.Close()
	})
	if err != nil {
		return uploaded, err
	}
	for _, blob := range files.Blobs {
		uploaded.SizeBytes += int64(blob.Size)
	}
	uploaded.Manifest, err = writeBytes(ctx, store, owner, codec.Marshal(files))
	return uploaded, err
}

// DownloadCheckpoint passes the stream that UploadCheckpoint stored to extract. It first finds every blob.
// onProgress receives the stored bytes that have been read.
func (r *Reader) DownloadCheckpoint(
	ctx context.Context, checkpoint recoverylog.CheckpointRef, onProgress func(int64), extract func(io.Reader) error,
) error {
	var files recoverylog.BlobList
	err := r.readStream(ctx, checkpoint.Manifest, func(int64) {}, func(stream io.Reader) error {
		encoded, err := io.ReadAll(stream)
		if err != nil {
			return err
		}
		return codec.Unmarshal(encoded, &files)
	})
	if err == nil {
		err = r.readStream(ctx, files, onProgress,
			func(stream io.Reader) error { return extract(s2.NewReader(stream)) })
	}
	if err != nil {
		return fmt.Errorf("the checkpoint at log entry %d: %w", checkpoint.Applied.Index, err)
	}
	return nil
}

func (r *Reader) readStream(
	ctx context.Context, list recoverylog.BlobList, onProgress func(int64), consume func(io.Reader) error,
) error {
	blobs, err := r.locateBlobs(ctx, list)
	if err != nil {
		return err
	}
	stream, writer := io.Pipe()
	consumed := make(chan error, 1)
	go func() { consumed <- errors.Join(consume(stream), stream.Close()) }()
	var readBytes int64
	var readErr error
	for content, err := range r.readBlobs(ctx, blobs) {
		readErr, readBytes = err, readBytes+int64(len(content))
		if _, err := writer.Write(content); err != nil {
			break
		}
		onProgress(readBytes)
	}
	writer.CloseWithError(readErr)
	if err := <-consumed; readErr == nil {
		return err
	}
	return readErr
}
