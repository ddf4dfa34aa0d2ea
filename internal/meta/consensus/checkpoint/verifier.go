package checkpoint

import (
	"context"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"photostore/internal/cluster/model"
)

// verificationWorkerCount bounds the reads that a verification has in the disk's queue.
const verificationWorkerCount = 4

// Verifier checks what the storage medium holds of a checkpoint. It is safe for concurrent use.
type Verifier interface {
	// VerifyFile returns an error unless the file at path is intact.
	VerifyFile(ctx context.Context, fileSystem vfs.FS, path string) error
	// VerifyPosition returns an error unless the files in directory form a checkpoint at logIndex.
	VerifyPosition(fileSystem vfs.FS, directory string, logIndex model.LogIndex) error
}

// Verify returns an error unless the medium holds an intact checkpoint at logIndex in directory.
func Verify(
	ctx context.Context, verifier Verifier, fileSystem vfs.FS, directory string, logIndex model.LogIndex,
) error {
	names, err := fileSystem.List(directory)
	if err != nil {
		return err
	}
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(verificationWorkerCount)
	for _, name := range names {
		workers.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			return verifier.VerifyFile(ctx, fileSystem, fileSystem.PathJoin(directory, name))
		})
	}
	if err := workers.Wait(); err != nil {
		return err
	}
	return verifier.VerifyPosition(fileSystem, directory, logIndex)
}
