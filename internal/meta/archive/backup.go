package archive

import (
	"context"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
	"photostore/internal/meta/consensus/checkpoint"
	"photostore/internal/meta/consensus/replica"
	"photostore/internal/meta/index"
)

// backupCallTimeout is the initial checkpoint.Receiver.CallTimeout of a backup.
const backupCallTimeout = 10 * time.Second

// BackupWriter writes single backups, which are also the checkpoints of an archive.
type BackupWriter struct {
	Transport *rpc.Client
	// Operator is logged by the member that provides the backup.
	Operator string
	// PublicKey is nil for a backup that is not encrypted.
	PublicKey *PublicKey
}

// WriteBackup is checkpoint.Receiver.WriteBackup.
func (w BackupWriter) WriteBackup(
	ctx context.Context, addresses []string, directory string, mustBeCurrent bool,
) (_ *checkpoint.Backup, err error) {
	receiver := checkpoint.Receiver{
		FS: vfs.Default, Client: w.Transport, Verifier: index.CheckpointVerifier{}, Operator: w.Operator,
		CallTimeout: backupCallTimeout,
	}
	if w.PublicKey != nil {
		if receiver.FS, err = newEncryptingFS(directory, w.PublicKey); err != nil {
			return nil, err
		}
	}
	return receiver.WriteBackup(ctx, addresses, directory, mustBeCurrent)
}

// UseCurrentIndex downloads a current checkpoint into config.Directory, passes its index to use, and removes that
// directory. PublicKey must be nil.
func (w BackupWriter) UseCurrentIndex(
	ctx context.Context, addresses []string, config index.Config, use func(*index.Index) error,
) error {
	return index.UseTemporary(config, func(copied *index.Index) error {
		directory := filepath.Join(config.Directory, "download")
		backup, err := w.WriteBackup(ctx, addresses, directory, true)
		if err != nil {
			return err
		}
		position := model.AppliedPosition{Index: backup.Index, Record: backup.Record}
		files := checkpoint.GetFilesDirectory(vfs.Default, directory)
		if _, err := replica.InstallWithTail(copied, vfs.Default, files, position); err != nil {
			return err
		}
		return use(copied)
	})
}
