package archive

import (
	"context"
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
	// Clock dates the backups. If it is nil, this host's clock does.
	Clock *Clock
}

func (w BackupWriter) newReceiver(files vfs.FS) checkpoint.Receiver {
	return checkpoint.Receiver{
		FS: files, Client: w.Transport, Verifier: index.CheckpointVerifier{}, Operator: w.Operator,
		CallTimeout: backupCallTimeout, ReadClusterTime: w.Clock.ReadTime,
	}
}

// WriteBackup is checkpoint.Receiver.WriteBackup.
func (w BackupWriter) WriteBackup(
	ctx context.Context, addresses []string, directory string, mustBeCurrent bool,
) (_ *checkpoint.Backup, err error) {
	receiver := w.newReceiver(vfs.Default)
	if w.PublicKey != nil {
		if receiver.FS, err = newEncryptingFS(directory, w.PublicKey); err != nil {
			return nil, err
		}
	}
	return receiver.WriteBackup(ctx, addresses, directory, mustBeCurrent)
}

// UseCurrentIndex downloads a current checkpoint into an index.UseTemporary, and passes it to use.
func (w BackupWriter) UseCurrentIndex(
	ctx context.Context, addresses []string, config index.Config, use func(*index.Index) error,
) error {
	return index.UseTemporary(config, func(copied *index.Index) error {
		files, directory := copied.GetStagingDirectory()
		backup, err := w.newReceiver(files).WriteBackup(ctx, addresses, directory, true)
		if err != nil {
			return err
		}
		position := model.AppliedPosition{Index: backup.Index, Record: backup.Record}
		filesDirectory := checkpoint.GetFilesDirectory(files, directory)
		if _, err := replica.InstallWithTail(copied, files, filesDirectory, position); err != nil {
			return err
		}
		return use(copied)
	})
}
