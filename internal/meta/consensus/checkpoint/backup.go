package checkpoint

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/minio/crc64nvme"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/wire"
)

// A backup is a directory with the checkpoint's files in filesDirectory. The manifest is written
// last, so a backup without it is incomplete.
const (
	backupVersion  = 1
	manifestName   = "backup.json"
	filesDirectory = "index"
)

// maxBackupRoundCount limits the passes over the members. Each pass doubles Receiver.CallTimeout.
const maxBackupRoundCount = 5

// Backup is the manifest of a backup.
type Backup struct {
	Version int `json:"version"`
	// CreatedAt is the cluster time, if the writer could read it, and HostTime the writer's own clock. Before release
	// 0.6.0, CreatedAt was the writer's clock and HostTime was absent.
	CreatedAt time.Time `json:"created_at"`
	HostTime  time.Time `json:"host_time,omitzero"`
	// Index and Record are the applied position of the checkpoint.
	Index  model.LogIndex `json:"log_index"`
	Record []byte         `json:"raft_record"`
	Files  []BackupFile   `json:"files"`
}

// BackupFile is one file of a backup.
type BackupFile struct {
	wire.CheckpointFile
	CRC64NVME uint64 `json:"crc64nvme,string"`
}

// WriteBackup writes a backup to directory, which must be empty or absent, from the first of
// addresses that provides an intact checkpoint. If mustBeCurrent is set, the backup includes every write
// that was acknowledged before the call. A member that is slow or times out is tried again after the others.
func (r Receiver) WriteBackup(
	ctx context.Context, addresses []string, directory string, mustBeCurrent bool,
) (*Backup, error) {
	if names, err := r.FS.List(directory); len(names) > 0 {
		return nil, fmt.Errorf("backup directory %s is not empty", directory)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var failures error
	indexDirectory := r.FS.PathJoin(directory, filesDirectory)
	for round := range maxBackupRoundCount {
		r.AbortsSlowTransfer = round == 0 && len(addresses) > 1
		var timedOutAddresses []string
		for _, address := range addresses {
			backup := &Backup{Version: backupVersion, HostTime: time.Now().UTC()}
			if backup.CreatedAt = backup.HostTime; r.ReadClusterTime != nil {
				backup.CreatedAt = r.ReadClusterTime().UTC()
			}
			openCtx, cancel := r.applyCallTimeout(ctx)
			checkpoint, err := wire.MethodOpenCheckpoint.WithOperator(r.Operator).Call(openCtx, r.Client, address,
				&wire.OpenCheckpointRequest{MustBeCurrent: mustBeCurrent})
			cancel()
			isOpen := err == nil
			if isOpen {
				err = r.download(ctx, address, checkpoint, indexDirectory, downloadOptions{})
			}
			if err == nil {
				return writeManifest(ctx, r.FS, directory, checkpoint, backup)
			}
			if (errors.Is(err, context.DeadlineExceeded) || errors.Is(err, ErrSlowSource)) && ctx.Err() == nil {
				timedOutAddresses = append(timedOutAddresses, address)
			} else if isOpen && ctx.Err() != nil {
				return nil, fmt.Errorf("the backup in %s is incomplete: %w", directory, err)
			}
			failures = errors.Join(failures, err)
			if isOpen {
				if err := r.FS.RemoveAll(indexDirectory); err != nil {
					return nil, errors.Join(failures, err)
				}
			}
		}
		addresses, r.CallTimeout = timedOutAddresses, 2*r.CallTimeout
	}
	return nil, fmt.Errorf("no metadata node provided an intact checkpoint: %w", failures)
}

func writeManifest(
	ctx context.Context, fileSystem vfs.FS, directory string, checkpoint *wire.Checkpoint, backup *Backup,
) (*Backup, error) {
	backup.Index, backup.Record = checkpoint.Position.Index, checkpoint.Position.Record
	for _, file := range checkpoint.Files {
		checksum, err := computeChecksum(ctx, fileSystem, fileSystem.PathJoin(directory, filesDirectory), file)
		if err != nil {
			return nil, err
		}
		backup.Files = append(backup.Files, BackupFile{CheckpointFile: file, CRC64NVME: checksum})
	}
	manifest, err := json.MarshalIndent(backup, "", "  ")
	if err != nil {
		return nil, err
	}
	return backup, errors.Join(writeFile(fileSystem, fileSystem.PathJoin(directory, manifestName), manifest),
		syncParent(fileSystem, directory))
}

// StageBackup copies the backup in directory to stagedDirectory and verifies the copy.
func StageBackup(
	ctx context.Context, fileSystem vfs.FS, directory, stagedDirectory string,
) (model.AppliedPosition, error) {
	backup, err := readManifest(fileSystem, directory)
	if err != nil {
		return model.AppliedPosition{}, err
	}
	if err := Discard(fileSystem, stagedDirectory); err != nil {
		return model.AppliedPosition{}, err
	}
	var files []wire.CheckpointFile
	expectedChecksums := map[string]uint64{}
	for _, file := range backup.Files {
		files, expectedChecksums[file.Name] = append(files, file.CheckpointFile), file.CRC64NVME
	}
	verifyFile := func(ctx context.Context, file wire.CheckpointFile) error {
		return verifyChecksum(ctx, fileSystem, stagedDirectory, BackupFile{file, expectedChecksums[file.Name]})
	}
	read := newLocalReader(fileSystem, fileSystem.PathJoin(directory, filesDirectory))
	// A backup may be on a hard disk, which reads one file at a time fastest.
	if err := copyFiles(ctx, read, files, fileSystem, stagedDirectory, 1, 0, verifyFile); err != nil {
		return model.AppliedPosition{}, err
	}
	return model.AppliedPosition{Index: backup.Index, Record: backup.Record}, nil
}

// GetFilesDirectory returns where the backup in directory has the files of the index.
func GetFilesDirectory(fileSystem vfs.FS, directory string) string {
	return fileSystem.PathJoin(directory, filesDirectory)
}

// VerifyBackup returns an error unless the files of the backup in directory match its manifest.
func VerifyBackup(ctx context.Context, fileSystem vfs.FS, directory string) error {
	backup, err := readManifest(fileSystem, directory)
	if err != nil {
		return err
	}
	for _, file := range backup.Files {
		if err := verifyChecksum(ctx, fileSystem, fileSystem.PathJoin(directory, filesDirectory), file); err != nil {
			return fmt.Errorf("verify %s: %w", directory, err)
		}
	}
	return nil
}

func verifyChecksum(ctx context.Context, fileSystem vfs.FS, directory string, file BackupFile) error {
	checksum, err := computeChecksum(ctx, fileSystem, directory, file.CheckpointFile)
	if err == nil && checksum != file.CRC64NVME {
		return fmt.Errorf("backup file %s is corrupt: its checksum is %d, expected %d",
			file.Name, checksum, file.CRC64NVME)
	}
	return err
}

func readManifest(fileSystem vfs.FS, directory string) (*Backup, error) {
	manifest, err := readFile(fileSystem, fileSystem.PathJoin(directory, manifestName))
	if err != nil {
		return nil, fmt.Errorf("%s is not a complete backup: %w", directory, err)
	}
	var backup Backup
	if err := json.Unmarshal(manifest, &backup); err != nil {
		return nil, fmt.Errorf("parse %s: %w", manifestName, err)
	}
	if backup.Version != backupVersion {
		return nil, fmt.Errorf("the backup has format version %d, expected %d", backup.Version, backupVersion)
	}
	if backup.Index == 0 || len(backup.Files) == 0 {
		return nil, fmt.Errorf("%s lacks log_index or files", manifestName)
	}
	return &backup, nil
}

func computeChecksum(
	ctx context.Context, fileSystem vfs.FS, directory string, file wire.CheckpointFile,
) (uint64, error) {
	hash := crc64nvme.New()
	err := copyChunks(ctx, newLocalReader(fileSystem, directory), file, hash)
	return hash.Sum64(), err
}
