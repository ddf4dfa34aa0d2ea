package checkpoint

import (
	"context"

	"github.com/cockroachdb/pebble/v2/vfs"

	"photostore/internal/cluster/model"
)

// Verifier checks what the storage medium holds of a checkpoint. It is safe for concurrent use.
type Verifier interface {
	// VerifyFile returns an error unless the file at path is intact.
	VerifyFile(ctx context.Context, fileSystem vfs.FS, path string) error
	// VerifyPosition returns an error unless the files in directory form a checkpoint at logIndex.
	VerifyPosition(fileSystem vfs.FS, directory string, logIndex model.LogIndex) error
}

// Verify returns an error unless the medium holds an intact checkpoint at logIndex in directory. It reads
// one file at a time.
func Verify(
	ctx context.Context, verifier Verifier, fileSystem vfs.FS, directory string, logIndex model.LogIndex,
) error {
	names, err := fileSystem.List(directory)
	if err != nil {
		return err
	}
	for _, name := range names {
		if err := ctx.Err(); err != nil {
			return err
		}
		if err := verifier.VerifyFile(ctx, fileSystem, fileSystem.PathJoin(directory, name)); err != nil {
			return err
		}
	}
	return verifier.VerifyPosition(fileSystem, directory, logIndex)
}
