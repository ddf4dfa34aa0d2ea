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
)

// sizeFileName holds the name of a manifest, its synced size and a checksum of both. It is written after the
// manifest's sync and is not synced itself, so it can be missing or behind, and never ahead.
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
	content, err := readFile(fileSystem, fileSystem.PathJoin(directory, sizeFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	name, err := atomicfs.ReadMarker(fileSystem, directory, "manifest")
	if err != nil {
		return err
	}
	var size int
	_, _ = fmt.Sscanf(string(content), name+" %d", &size) // The comparison rejects any other content.
	if !bytes.Equal(content, encodeSize(name, size)) {
		return nil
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
	return &manifestFile{File: file, fileSystem: r, name: name}, nil
}

type manifestFile struct {
	vfs.File
	fileSystem recordingFS
	name       string
	size       int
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
	// A failure leaves the next start without its check, which is no reason to end this process.
	if file, err := m.fileSystem.FS.Create(m.fileSystem.sizePath, vfs.WriteCategoryUnspecified); err == nil {
		_, _ = file.Write(encodeSize(m.name, m.size))
		_ = file.Close()
	}
	return nil
}
