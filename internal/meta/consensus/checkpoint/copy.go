package checkpoint

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"photostore/internal/base/buffer"
	"photostore/internal/base/fsync"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/wire"
)

// directoryMode keeps other users out, because the index holds the secret access keys.
const directoryMode = 0o700

// partialSuffix ends the name of a file that is being written.
const partialSuffix = ".partial"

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
// only when it is complete, so a copy that was interrupted at any point can be resumed. It calls
// verifyFile for each of files, while it copies others.
func copyFiles(
	ctx context.Context, read chunkReader, files []wire.CheckpointFile, fileSystem vfs.FS, directory string,
	workerCount int, spareBytes int64, verifyFile func(context.Context, wire.CheckpointFile) error,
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
	if err := checkFreeSpace(fileSystem, directory, missing, spareBytes); err != nil {
		return err
	}
	isMissing := map[string]bool{}
	for _, file := range missing {
		isMissing[file.Name] = true
	}
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(workerCount)
	for _, file := range files {
		workers.Go(func() error {
			path, err := fileSystem.PathJoin(directory, file.Name), ctx.Err()
			if err == nil && isMissing[file.Name] {
				err = writeAtomically(fileSystem, path,
					func(writer io.Writer) error { return copyChunks(ctx, read, file, writer) })
			} else if err == nil {
				// A crash during the rename can leave both names.
				err = fileSystem.RemoveAll(path + partialSuffix)
			}
			if err != nil {
				return err
			}
			return verifyFile(ctx, file)
		})
	}
	return workers.Wait()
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

// checkFreeSpace refuses a copy that would fill the disk under the log and the old index, which need spareBytes.
// A copy that is smaller than those needs only its own size again, for its compaction.
func checkFreeSpace(fileSystem vfs.FS, directory string, files []wire.CheckpointFile, spareBytes int64) error {
	usage, err := fileSystem.GetDiskUsage(directory)
	if err != nil {
		return err
	}
	size := sumSizes(files)
	if neededBytes := size + min(spareBytes, size); neededBytes > int64(usage.AvailBytes) {
		return model.Errorf(model.CodeDiskFull, "the copy needs %d more bytes in %s, and %d are free",
			neededBytes, directory, usage.AvailBytes)
	}
	return nil
}

func sumSizes(files []wire.CheckpointFile) (byteCount int64) {
	for _, file := range files {
		byteCount += file.Size
	}
	return byteCount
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
	partialPath := path + partialSuffix
	file, err := fileSystem.Create(partialPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	// Writing back in steps keeps one large sync from delaying the log's syncs on the same disk.
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: maxChunkBytes})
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
