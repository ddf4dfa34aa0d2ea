// Package pebblecheck keeps Pebble from opening a database whose manifest is damaged.
//
// Pebble takes an invalid record of the manifest for a write that a crash interrupted. It then drops the tables that
// the record added, and replays the newer write-ahead log over the gap. This package records how much of the manifest
// was synced, so that damage within that part is an error.
package pebblecheck

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"

	"photostore/internal/base/fsync"
)

// sizeFileName has a line with the name of a manifest, its synced size and a checksum of both, for the newest
// manifest and for the one that it replaces. It is durable before the manifest's sync returns, and so before Pebble
// deletes a file that the new record makes obsolete.
const sizeFileName = "synced-manifest"

// ProtectManifest returns pebble.ErrCorruption if the synced part of the manifest in directory is damaged.
// Otherwise it makes the database that is opened with options record that part.
func ProtectManifest(options *pebble.Options, directory string) error {
	if options.FS == nil {
		options.FS = vfs.Default
	}
	if err := CheckManifest(options.FS, directory); err != nil {
		return err
	}
	options.FS = recordingFS{FS: options.FS, sizePath: options.FS.PathJoin(directory, sizeFileName)}
	return nil
}

// CheckManifest is the check of ProtectManifest.
func CheckManifest(fileSystem vfs.FS, directory string) error {
	name, size, err := readSyncedSize(fileSystem, directory)
	if err != nil || size == 0 {
		return err
	}
	path := fileSystem.PathJoin(directory, name)
	manifest, err := readFile(fileSystem, path)
	if err != nil {
		return err
	}
	if len(manifest) < size {
		err = fmt.Errorf("it has %d bytes", len(manifest))
	} else {
		err = VerifyRecords(bytes.NewReader(manifest[:size]))
	}
	if err != nil {
		return fmt.Errorf("%w: %s is damaged within its %d synced bytes: %w", pebble.ErrCorruption, path, size, err)
	}
	return nil
}

// readSyncedSize returns the name of the current manifest and its synced size, which is zero if none is recorded.
func readSyncedSize(fileSystem vfs.FS, directory string) (name string, size int, err error) {
	content, err := readFile(fileSystem, fileSystem.PathJoin(directory, sizeFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return "", 0, nil
	} else if err != nil {
		return "", 0, err
	}
	if name, err = atomicfs.ReadMarker(fileSystem, directory, "manifest"); err != nil {
		return "", 0, err
	}
	for line := range bytes.Lines(content) {
		_, _ = fmt.Sscanf(string(line), name+" %d", &size) // The comparison rejects any other line.
		if bytes.Equal(line, encodeSize(name, size)) {
			return name, size, nil
		}
	}
	return name, 0, nil
}

// VerifyRecords reads every record of a manifest.
func VerifyRecords(manifest io.Reader) error {
	for records := record.NewReader(manifest, 0); ; {
		content, err := records.Next()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if _, err := io.Copy(io.Discard, content); err != nil {
			return err
		}
	}
}

func readFile(fileSystem vfs.FS, path string) ([]byte, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

func encodeSize(name string, size int) []byte {
	text := fmt.Appendf(nil, "%s %d", name, size)
	return fmt.Appendf(text, " %08x\n", crc32.ChecksumIEEE(text))
}

type recordingFS struct {
	vfs.FS
	sizePath string
}

// Create implements vfs.FS. It leaves out the manifest of a checkpoint, which is in another directory.
func (r recordingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := r.FS.Create(path, category)
	name := r.PathBase(path)
	if err != nil || !strings.HasPrefix(name, "MANIFEST-") || r.PathDir(path) != r.PathDir(r.sizePath) {
		return file, err
	}
	manifest := &manifestFile{File: file, fileSystem: r, name: name}
	previousName, previousSize, err := readSyncedSize(r.FS, r.PathDir(path))
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	if previousSize > 0 {
		manifest.previousLine = encodeSize(previousName, previousSize)
	}
	return manifest, nil
}

// writeSizeFile replaces the size file atomically and durably.
func (r recordingFS) writeSizeFile(content []byte) error {
	temporaryPath := r.sizePath + ".new"
	file, err := r.FS.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := r.Rename(temporaryPath, r.sizePath); err != nil {
		return err
	}
	return fsync.SyncDirectory(r.FS, r.PathDir(r.sizePath))
}

type manifestFile struct {
	vfs.File
	fileSystem recordingFS
	name       string
	size       int
	// previousLine describes the manifest that stays current until Pebble moves its marker.
	previousLine []byte
}

func (m *manifestFile) Write(data []byte) (int, error) {
	count, err := m.File.Write(data)
	m.size += count
	return count, err
}

func (m *manifestFile) Sync() error {
	if err := m.File.Sync(); err != nil {
		return err
	}
	return m.fileSystem.writeSizeFile(append(encodeSize(m.name, m.size), m.previousLine...))
}
