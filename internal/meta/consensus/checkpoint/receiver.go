package checkpoint

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"photostore/internal/base/buffer"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/wire"
)

var errCorruptCopy = errors.New("the copy failed its verification")

// Receiver copies a member's checkpoints to a local directory.
type Receiver struct {
	FS       vfs.FS
	Client   *rpc.Client
	Verifier Verifier
	// ID is the wire.OpenCheckpointRequest.ReceiverID of Fetch.
	ID uint64
	// Operator is logged by the member that provides a backup.
	Operator string
	// ReadClusterTime, if set, replaces this host's clock for Backup.CreatedAt.
	ReadClusterTime func() time.Time
	// CallTimeout, unless zero, limits each call to the member that provides a checkpoint. A member
	// whose disk hangs keeps its connections alive, so no other error would end the call.
	CallTimeout time.Duration
	// AbortsSlowTransfer enables ErrSlowSource, if CallTimeout is set. A caller clears it for its later
	// attempts, because every member may be slow.
	AbortsSlowTransfer bool
	// RefreshInterval, unless zero, is the time after which Fetch continues from a new checkpoint. That frees the
	// tables that the source's compactions have replaced, and shortens the log that follows the snapshot.
	RefreshInterval time.Duration
	// PrefersRecordedSource makes Fetch continue a large transfer from its own source, whichever address it is given.
	PrefersRecordedSource bool
	// SpareBytes is the space that must remain free after a copy, up to the size of that copy.
	SpareBytes int64
	// Logger, if set, receives the progress of Fetch.
	Logger *slog.Logger
}

func (r Receiver) applyCallTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	if r.CallTimeout == 0 {
		return ctx, func() {}
	}
	return context.WithTimeout(ctx, r.CallTimeout)
}

// downloadOptions may be zero.
type downloadOptions struct {
	// timeout, unless zero, ends the copy with errRoundEnded.
	timeout time.Duration
	// onVerified, if set, is called concurrently.
	onVerified func(wire.CheckpointFile)
}

func (r Receiver) closeCheckpoint(ctx context.Context, address string, id wire.CheckpointID) {
	ctx, cancel := r.applyCallTimeout(ctx)
	defer cancel()
	// If this call fails, the checkpoint expires.
	_, _ = wire.MethodCloseCheckpoint.Call(ctx, r.Client, address, &id)
}

// download copies and verifies checkpoint, and lets the member delete it.
func (r Receiver) download(
	ctx context.Context, address string, checkpoint *wire.Checkpoint, directory string, options downloadOptions,
) error {
	var receivedBytes atomic.Int64
	copyCtx, stopCopy := context.WithCancelCause(ctx)
	if r.AbortsSlowTransfer && r.CallTimeout != 0 {
		go func() { stopCopy(r.monitorSource(copyCtx, address, &receivedBytes)) }()
	}
	if options.timeout != 0 {
		defer time.AfterFunc(options.timeout, func() { stopCopy(errRoundEnded) }).Stop()
	}
	read := func(ctx context.Context, name string, offset int64, length int) (*buffer.Buffer, error) {
		ctx, cancel := r.applyCallTimeout(ctx)
		defer cancel()
		request := &wire.ReadCheckpointRequest{ID: checkpoint.ID, Name: name, Offset: offset, Length: length}
		// The bulk lane has several connections, and so is not limited to one core.
		_, chunk, err := wire.MethodReadCheckpoint.WithLane(rpc.LaneBulk).
			CallWithPayload(ctx, r.Client, address, request, nil)
		receivedBytes.Add(int64(chunk.Len()))
		return chunk, err
	}
	markCorrupt := func(ctx context.Context, err error) error {
		if err == nil || ctx.Err() != nil {
			return err
		}
		return fmt.Errorf("checkpoint of the member at %s: %w: %w", address, errCorruptCopy, err)
	}
	err := copyFiles(copyCtx, newChunkWindow().limitReader(read), checkpoint.Files, r.FS, directory, maxWindowSize,
		r.SpareBytes, func(ctx context.Context, file wire.CheckpointFile) error {
			err := r.Verifier.VerifyFile(ctx, r.FS, r.FS.PathJoin(directory, file.Name))
			if err == nil && options.onVerified != nil {
				options.onVerified(file)
			}
			return markCorrupt(ctx, err)
		})
	stopCopy(nil)
	cause := context.Cause(copyCtx)
	isStopped := errors.Is(cause, ErrSlowSource) || errors.Is(cause, errRoundEnded)
	if err != nil && isStopped && !errors.Is(err, errCorruptCopy) {
		return cause
	}
	if err == nil {
		err = markCorrupt(ctx, r.Verifier.VerifyPosition(r.FS, directory, checkpoint.Position.Index))
	}
	if err != nil && !errors.Is(err, errCorruptCopy) {
		return err
	}
	r.closeCheckpoint(ctx, address, checkpoint.ID)
	if err == nil {
		return nil
	}
	// If the member's own files are corrupt, it gives up leadership and provides no further checkpoint.
	verifyCtx, cancelVerification := r.applyCallTimeout(ctx)
	defer cancelVerification()
	_, _ = wire.MethodVerifyIndex.Call(verifyCtx, r.Client, address, &rpc.Empty{})
	return err
}
