package index

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"photostore/internal/base/pebblecheck"
	"photostore/internal/base/uncached"
	"photostore/internal/cluster/model"
)

const verificationCacheBytes = 8 << 20

// CheckpointVerifier implements checkpoint.Verifier. It reads past the page cache.
type CheckpointVerifier struct{}

// buildVerificationOptions returns options whose Cache the caller releases.
func buildVerificationOptions(fileSystem vfs.FS) *pebble.Options {
	config := Config{
		FS: uncached.Wrap(fileSystem), CacheBytes: verificationCacheBytes, Logger: slog.New(slog.DiscardHandler),
	}
	options := buildOptions(&config, pebble.NewCache(verificationCacheBytes))
	options.EnsureDefaults()
	return options
}

// VerifyFile reads every block of a table, and every record of a manifest.
func (CheckpointVerifier) VerifyFile(ctx context.Context, fileSystem vfs.FS, path string) (err error) {
	options, name := buildVerificationOptions(fileSystem), fileSystem.PathBase(path)
	defer options.Cache.Unref()
	if strings.HasSuffix(name, ".sst") {
		err = verifyTable(ctx, options, path)
	} else if strings.HasPrefix(name, "MANIFEST-") {
		err = verifyManifest(options.FS, path)
	}
	if err != nil {
		return fmt.Errorf("index file %s is corrupt: %w", name, err)
	}
	return nil
}

// VerifyPosition opens the checkpoint in directory.
func (CheckpointVerifier) VerifyPosition(fileSystem vfs.FS, directory string, logIndex model.LogIndex) error {
	options := buildVerificationOptions(fileSystem)
	defer options.Cache.Unref()
	// Pebble takes damage at the end of its write-ahead log for an interrupted write.
	position, err := readCheckpointPosition(options, directory)
	if err == nil && position.Index != logIndex {
		err = fmt.Errorf("the index is corrupt: its files end at log index %d, expected %d", position.Index, logIndex)
	}
	return err
}

func verifyTable(ctx context.Context, options *pebble.Options, path string) error {
	file, err := options.FS.Open(path)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	reader, err := sstable.NewReader(ctx, readable, options.MakeReaderOptions())
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	return errors.Join(reader.ValidateBlockChecksums(), reader.Close())
}

// verifyManifest reads every record. Pebble would stop at a damaged one, and open the database
// without the tables that the later records add.
func verifyManifest(fileSystem vfs.FS, path string) error {
	file, err := fileSystem.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return pebblecheck.VerifyRecords(file)
}
