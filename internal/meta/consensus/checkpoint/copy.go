package checkpoint

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"photostore/internal/base/buffer"
	"photostore/internal/base/fsync"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/wire"
)

// directoryMode keeps other users out, because the index holds the secret access keys.
const directoryMode = 0o700

// chunkReader returns length bytes from offset in the named file of a checkpoint.
type chunkReader func(ctx context.Context, name string, offset int64, length int) (*buffer.Buffer, error)

func newLocalReader(fileSystem vfs.FS, directory string) chunkReader {
	return func(ctx context.Context, name string, offset int64, length int) (*buffer.Buffer, error) {
		file, err := fileSystem.Open(fileSystem.PathJoin(directory, name))
		if err != nil {
			return nil, err
		}
		defer file.Close()
		chunk := buffer.Get(length)
		if _, err := io.ReadFull(io.NewSectionReader(file, offset, int64(length)), chunk.Bytes); err != nil {
			return nil, fmt.Errorf("read %d bytes at offset %d of %s: %w", length, offset, name, err)
		}
		return chunk, ctx.Err()
	}
}

// copyFiles durably copies to directory the files that it does not hold yet. A file gets its name
// only when it is complete, so a copy that was interrupted at any point can be resumed.
func copyFiles(
	ctx context.Context, read chunkReader, files []wire.CheckpointFile, fileSystem vfs.FS, directory string,
) error {
	if err := fileSystem.MkdirAll(directory, directoryMode); err != nil {
		return err
	}
	if err := syncParent(fileSystem, directory); err != nil {
		return err
	}
	missing, err := listMissingFiles(fileSystem, directory, files)
	if err != nil {
		return err
	}
	if err := checkFreeSpace(fileSystem, directory, missing); err != nil {
		return err
	}
	for _, file := range missing {
		write := func(writer io.Writer) error { return copyChunks(ctx, read, file, writer) }
		if err := writeAtomically(fileSystem, fileSystem.PathJoin(directory, file.Name), write); err != nil {
			return err
		}
	}
	return nil
}

func listMissingFiles(fileSystem vfs.FS, directory string, files []wire.CheckpointFile) ([]wire.CheckpointFile, error) {
	var missing []wire.CheckpointFile
	for _, file := range files {
		if !filepath.IsLocal(file.Name) {
			return nil, fmt.Errorf("checkpoint file name %q is outside its directory", file.Name)
		}
		if _, err := fileSystem.Stat(fileSystem.PathJoin(directory, file.Name)); errors.Is(err, fs.ErrNotExist) {
			missing = append(missing, file)
		} else if err != nil {
			return nil, err
		}
	}
	return missing, nil
}

// checkFreeSpace refuses a copy that would fill the disk under the log and the old index.
func checkFreeSpace(fileSystem vfs.FS, directory string, files []wire.CheckpointFile) error {
	usage, err := fileSystem.GetDiskUsage(directory)
	if err != nil {
		return err
	}
	var neededBytes int64
	for _, file := range files {
		neededBytes += file.Size
	}
	if neededBytes > int64(usage.AvailBytes) {
		return model.Errorf(model.CodeDiskFull, "the copy needs %d more bytes in %s, and %d are free",
			neededBytes, directory, usage.AvailBytes)
	}
	return nil
}

func copyChunks(ctx context.Context, read chunkReader, file wire.CheckpointFile, writer io.Writer) error {
	for offset := int64(0); offset < file.Size; offset += chunkBytes {
		chunk, err := read(ctx, file.Name, offset, int(min(chunkBytes, file.Size-offset)))
		if err != nil {
			return err
		}
		_, err = writer.Write(chunk.Bytes)
		chunk.Release()
		if err != nil {
			return err
		}
	}
	return nil
}

// writeAtomically durably creates the file at path with the output of write.
func writeAtomically(fileSystem vfs.FS, path string, write func(io.Writer) error) error {
	partialPath := path + ".partial"
	file, err := fileSystem.Create(partialPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	// Writing back in steps keeps one large sync from delaying the log's syncs on the same disk.
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: chunkBytes})
	err = write(file)
	if err == nil {
		err = file.Sync()
	}
	err = errors.Join(err, file.Close())
	if err != nil {
		return err
	}
	if err := fileSystem.Rename(partialPath, path); err != nil {
		return err
	}
	return syncParent(fileSystem, path)
}

func writeFile(fileSystem vfs.FS, path string, data []byte) error {
	return writeAtomically(fileSystem, path, func(writer io.Writer) error {
		_, err := writer.Write(data)
		return err
	})
}

func readFile(fileSystem vfs.FS, path string) ([]byte, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

func syncParent(fileSystem vfs.FS, path string) error {
	return fsync.SyncDirectory(fileSystem, fileSystem.PathDir(path))
}
