package checkpoint

import (
	"archive/tar"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"photostore/internal/base/buffer"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/wire"
)

// Export writes a new checkpoint to writer as a tar stream. It verifies each file shortly before it reads it, while it
// writes the previous ones.
func (s *Source) Export(ctx context.Context, verifier Verifier, writer io.Writer) (_ model.AppliedPosition, err error) {
	created, err := s.Create(s.create)
	if err != nil {
		return model.AppliedPosition{}, err
	}
	defer func() { err = errors.Join(err, s.Close(created.ID)) }()
	read := func(_ context.Context, name string, offset int64, length int) (*buffer.Buffer, error) {
		return s.Read(&wire.ReadCheckpointRequest{ID: created.ID, Name: name, Offset: offset, Length: length})
	}
	directory, stream := s.getDirectory(created.ID), tar.NewWriter(writer)
	ctx, cancel := context.WithCancel(ctx)
	var workers sync.WaitGroup
	defer workers.Wait()
	defer cancel()
	var verdicts []chan error
	for index, file := range created.Files {
		for len(verdicts) < min(index+verificationWorkerCount, len(created.Files)) {
			path, verdict := s.fileSystem.PathJoin(directory, created.Files[len(verdicts)].Name), make(chan error, 1)
			verdicts = append(verdicts, verdict)
			workers.Go(func() { verdict <- verifier.VerifyFile(ctx, s.fileSystem, path) })
		}
		err := <-verdicts[index]
		if err == nil {
			err = stream.WriteHeader(&tar.Header{Name: file.Name, Size: file.Size})
		}
		if err == nil {
			err = copyChunks(ctx, read, file, stream)
		}
		if err != nil {
			return created.Position, err
		}
	}
	return created.Position, errors.Join(
		verifier.VerifyPosition(s.fileSystem, directory, created.Position.Index), stream.Close())
}

// Import durably replaces directory by the files in the output of Source.Export.
func Import(fileSystem vfs.FS, reader io.Reader, directory string) error {
	if err := errors.Join(Discard(fileSystem, directory), fileSystem.MkdirAll(directory, directoryMode)); err != nil {
		return err
	}
	for stream := tar.NewReader(reader); ; {
		header, err := stream.Next()
		switch {
		case errors.Is(err, io.EOF):
			return syncParent(fileSystem, directory)
		case err != nil:
			return err
		case !filepath.IsLocal(header.Name):
			return fmt.Errorf("checkpoint file name %q is outside its directory", header.Name)
		}
		err = writeAtomically(fileSystem, fileSystem.PathJoin(directory, header.Name), func(file io.Writer) error {
			_, err := io.CopyBuffer(file, stream, make([]byte, chunkBytes))
			return err
		})
		if err != nil {
			return err
		}
	}
}
