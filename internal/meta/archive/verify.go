package archive

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"photostore/internal/meta/consensus/checkpoint"
)

const (
	// checksumsRecordName is a checkpoint's list of storedFile. The manifest describes the decrypted files,
	// which the follower cannot read.
	checksumsRecordName = "checksums.json"
	// A scrub reads the unchanged files again. It begins once in scrubInterval, and starts no file after
	// scrubTimeLimit of one verification.
	scrubInterval  = time.Hour
	scrubTimeLimit = 10 * time.Second
)

var errLogDamaged = errors.New("the archived log cannot be restored")

type storedFile struct {
	// Path is relative to the checkpoint's directory.
	Path   string `json:"path"`
	Size   int64  `json:"size"`
	CRC32C uint32 `json:"crc32c"`
}

func computeStoredFile(ctx context.Context, directory, path string) (storedFile, error) {
	file, err := os.Open(filepath.Join(directory, path))
	if err != nil {
		return storedFile{}, err
	}
	defer file.Close()
	hash := crc32.New(castagnoliTable)
	size, err := io.Copy(hash, file)
	return storedFile{path, size, hash.Sum32()}, errors.Join(err, ctx.Err())
}

func writeChecksums(ctx context.Context, checkpointDirectory string) error {
	var files []storedFile
	err := fs.WalkDir(os.DirFS(checkpointDirectory), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		file, err := computeStoredFile(ctx, checkpointDirectory, path)
		files = append(files, file)
		return err
	})
	if err != nil {
		return err
	}
	return writeRecord(filepath.Join(checkpointDirectory, checksumsRecordName), files)
}

// fileVersion changes with every write to a file, and with the removal of the segment after it.
type fileVersion struct {
	size, modifiedAt int64
	lastIndex        uint64
}

type verifiedFile struct {
	version fileVersion
	// scrubNumber is the last scrub in which the file was read.
	scrubNumber int
}

// verifier checks, without the recovery key, the files that a restore to the end of a chain needs. It reads
// a file if it is new or has changed, and once in each scrub.
type verifier struct {
	// previous holds the files of the last verification, and current those of the running one.
	previous, current map[string]verifiedFile
	scrubNumber       int
	scrubStartedAt    time.Time
	scrubDeadline     time.Time
	isScrubComplete   bool
}

// verifyChain returns an error that wraps errLogDamaged if the log after newest is damaged, and another
// one if that checkpoint is.
func (v *verifier) verifyChain(ctx context.Context, stored *chain, newest storedCheckpoint, now time.Time) error {
	if v.scrubNumber == 0 || v.isScrubComplete && now.Sub(v.scrubStartedAt) >= scrubInterval {
		v.scrubNumber, v.scrubStartedAt = v.scrubNumber+1, now
	}
	v.previous, v.current = v.current, map[string]verifiedFile{}
	v.scrubDeadline, v.isScrubComplete = time.Now().Add(scrubTimeLimit), true

	scanner := logScanner{chain: stored, filterSegment: func(path string, lastIndex uint64, scan func() error) error {
		return errors.Join(v.verifyFile(path, lastIndex, scan), ctx.Err())
	}}
	err := stored.recordDamage
	if err == nil {
		err = scanner.scanFrom(newest.index)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", errLogDamaged, err)
	}
	return v.verifyCheckpoint(ctx, newest.directory)
}

// verifyWholeCheckpoint reads every file of the checkpoint in directory. Release 0.3.0 wrote no checksumsRecordName,
// so its checkpoints are compared with their manifests, which returns errNoRecoveryKey for an encrypted one.
func verifyWholeCheckpoint(ctx context.Context, directory string) error {
	if _, err := os.Stat(filepath.Join(directory, checksumsRecordName)); errors.Is(err, os.ErrNotExist) {
		return checkpoint.VerifyBackup(ctx, encryptedFS{FS: vfs.Default, backupDirectory: directory}, directory)
	}
	scrub := verifier{current: map[string]verifiedFile{}, scrubNumber: 1, scrubDeadline: time.Now().Add(math.MaxInt64)}
	return scrub.verifyCheckpoint(ctx, directory)
}

func (v *verifier) verifyCheckpoint(ctx context.Context, directory string) error {
	var files []storedFile
	if err := readRecord(filepath.Join(directory, checksumsRecordName), &files); err != nil {
		return err
	}
	for _, expected := range files {
		path := filepath.Join(directory, expected.Path)
		info, err := os.Stat(path)
		if err != nil {
			return err
		} else if info.Size() != expected.Size {
			return fmt.Errorf("%s has %d bytes, expected %d", path, info.Size(), expected.Size)
		}
		err = v.verifyFile(path, 0, func() error {
			actual, err := computeStoredFile(ctx, directory, expected.Path)
			if err == nil && actual != expected {
				return fmt.Errorf("%s is damaged: its checksum does not match", path)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// verifyFile calls read if path is due. lastIndex is the last entry that a segment must hold, or zero for a
// file of a checkpoint. The first reading of those is left to the scrub, because it can take hours.
func (v *verifier) verifyFile(path string, lastIndex uint64, read func() error) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	version := fileVersion{info.Size(), info.ModTime().UnixNano(), lastIndex}
	file, isKnown := v.previous[path]
	if !isKnown && lastIndex == 0 {
		file.version = version
	}
	isScrubDue := file.scrubNumber < v.scrubNumber
	if file.version != version || isScrubDue && time.Now().Before(v.scrubDeadline) {
		if err := read(); err != nil {
			return err
		}
		file = verifiedFile{version, v.scrubNumber}
	} else if isScrubDue {
		v.isScrubComplete = false
	}
	v.current[path] = file
	return nil
}
