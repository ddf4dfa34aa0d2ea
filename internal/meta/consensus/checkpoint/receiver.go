package checkpoint

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strconv"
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
	// Operator is logged by the member that provides a backup.
	Operator string
	// CallTimeout, unless zero, limits each call to the member that provides a checkpoint. A member
	// whose disk hangs keeps its connections alive, so no other error would end the call.
	CallTimeout time.Duration
	// AbortsSlowTransfer enables ErrSlowSource, if CallTimeout is set. A caller clears it for its later
	// attempts, because every member may be slow.
	AbortsSlowTransfer bool
}

func (r Receiver) applyCallTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	if r.CallTimeout == 0 {
		return ctx, func() {}
	}
	return context.WithTimeout(ctx, r.CallTimeout)
}

// Fetch copies a checkpoint of the member at address to directory. If an earlier call was
// interrupted, also by a crash, and the member still has that checkpoint, complete files are kept.
// If the member has evicted it, the tables that its new checkpoint shares are kept.
func (r Receiver) Fetch(ctx context.Context, address, directory string) (*wire.Checkpoint, error) {
	// The ID file exists while directory holds only files of that checkpoint.
	idPath := getIDPath(directory)
	idText, err := readFile(r.FS, idPath)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	// A missing ID parses as zero, which names no checkpoint.
	resumedID, _ := strconv.ParseUint(string(idText), 10, 64)
	openCtx, cancel := r.applyCallTimeout(ctx)
	defer cancel()
	checkpoint, err := wire.MethodOpenCheckpoint.Call(openCtx, r.Client, address,
		&wire.OpenCheckpointRequest{ResumedID: wire.CheckpointID(resumedID)})
	if err != nil {
		return nil, err
	}
	if checkpoint.ID != wire.CheckpointID(resumedID) {
		if err := keepOnly(r.FS, directory, checkpoint.UnchangedNames); err != nil {
			return nil, err
		}
		if err := writeID(r.FS, directory, checkpoint.ID); err != nil {
			return nil, err
		}
	}
	if err := r.download(ctx, address, checkpoint, directory); errors.Is(err, errCorruptCopy) {
		return nil, errors.Join(err, Discard(r.FS, directory))
	} else if err != nil {
		return nil, err
	}
	// An install may change the files, so they must not be resumed after it has begun.
	return checkpoint, errors.Join(r.FS.Remove(idPath), syncParent(r.FS, idPath))
}

// Discard durably deletes what Fetch has left in and beside directory.
func Discard(fileSystem vfs.FS, directory string) error {
	return errors.Join(fileSystem.RemoveAll(getIDPath(directory)), fileSystem.RemoveAll(directory),
		syncParent(fileSystem, directory))
}

func getIDPath(directory string) string { return directory + ".id" }

func writeID(fileSystem vfs.FS, directory string, id wire.CheckpointID) error {
	return writeFile(fileSystem, getIDPath(directory), strconv.AppendUint(nil, uint64(id), 10))
}

// download copies and verifies checkpoint, and lets the member delete it.
func (r Receiver) download(ctx context.Context, address string, checkpoint *wire.Checkpoint, directory string) error {
	var receivedBytes atomic.Int64
	copyCtx, stopCopy := context.WithCancelCause(ctx)
	if r.AbortsSlowTransfer && r.CallTimeout != 0 {
		go func() { stopCopy(r.monitorSource(copyCtx, address, &receivedBytes)) }()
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
		func(ctx context.Context, file wire.CheckpointFile) error {
			return markCorrupt(ctx, r.Verifier.VerifyFile(ctx, r.FS, r.FS.PathJoin(directory, file.Name)))
		})
	stopCopy(nil)
	cause := context.Cause(copyCtx)
	if err != nil && errors.Is(cause, ErrSlowSource) && !errors.Is(err, errCorruptCopy) {
		return cause
	}
	if err == nil {
		err = markCorrupt(ctx, r.Verifier.VerifyPosition(r.FS, directory, checkpoint.Position.Index))
	}
	if err != nil && !errors.Is(err, errCorruptCopy) {
		return err
	}
	closeCtx, cancel := r.applyCallTimeout(ctx)
	defer cancel()
	// If this call fails, the checkpoint expires.
	_, _ = wire.MethodCloseCheckpoint.Call(closeCtx, r.Client, address, &checkpoint.ID)
	if err == nil {
		return nil
	}
	// If the member's own files are corrupt, it gives up leadership and provides no further checkpoint.
	verifyCtx, cancelVerification := r.applyCallTimeout(ctx)
	defer cancelVerification()
	_, _ = wire.MethodVerifyIndex.Call(verifyCtx, r.Client, address, &rpc.Empty{})
	return err
}
