package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"time"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/keyring"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/archive"
	"photostore/internal/meta/consensus/checkpoint"
)

type backupCommand struct {
	adminFlags
	Directory          string        `arg:"" type:"path" help:"Directory for the backup. It will hold the secret access keys and the data keys."`
	Follow             bool          `help:"Run until stopped, and keep checkpoints and the log in the directory, at most a second behind."`
	Retention          time.Duration `default:"24h" help:"With --follow, how far back restore --until can go."`
	CheckpointInterval time.Duration `default:"6h" help:"With --follow, the time between two full copies of the index."`
	EncryptTo          string        `type:"existingfile" placeholder:"FILE" help:"Encrypt to this public key from photostore recovery-key."`
	Keep               uint16        `placeholder:"COUNT" help:"Write to a new subdirectory that is named by the time, and then remove all but the newest COUNT of those."`
	AllowStale         bool          `help:"Copy the first --meta node that answers, even without a majority. The newest writes may be missing."`
}

type backupSummary struct {
	Directory string         `json:"directory"`
	CreatedAt time.Time      `json:"created_at"`
	LogIndex  model.LogIndex `json:"log_index"`
	Bytes     int64          `json:"bytes"`
}

func (c *backupCommand) Validate() error {
	switch {
	case c.Follow && (c.Keep > 0 || c.AllowStale):
		return errors.New("--follow excludes --keep and --allow-stale; --retention sets what it keeps")
	case c.Retention < 0:
		return fmt.Errorf("--retention is %v, expected at least 0s", c.Retention)
	case c.CheckpointInterval < time.Second:
		return fmt.Errorf("--checkpoint-interval is %v, expected at least 1s", c.CheckpointInterval)
	}
	return nil
}

func (c *backupCommand) Run(ctx context.Context) error {
	publicKey, _, err := readKeyFile(c.EncryptTo, archive.ParsePublicKey)
	if err != nil {
		return err
	}
	client, err := c.connect()
	if err != nil {
		return err
	}
	defer client.Close()
	writer := archive.BackupWriter{
		Transport: client.GetTransport(), Operator: getOperator(), PublicKey: publicKey, Clock: new(archive.Clock),
	}
	if c.Follow {
		return c.followLog(ctx, writer)
	}
	return c.writeSingleBackup(ctx, client, writer)
}

func (c *backupCommand) followLog(ctx context.Context, writer archive.BackupWriter) error {
	credentials, err := c.loadCredentials()
	if err != nil {
		return err
	}
	// The log has its own connections, so it never waits behind a checkpoint. The client names no operator,
	// because its periodic reports are no admin actions.
	client := metaclient.New(metaclient.Config{Addresses: c.Meta, Credentials: credentials})
	defer client.Close()
	var handler slog.Handler = slog.NewTextHandler(os.Stderr, nil)
	if c.JSON {
		handler = slog.NewJSONHandler(os.Stderr, nil)
	}
	return archive.Follow(ctx, archive.FollowConfig{
		Directory: c.Directory, Client: client, Writer: writer, Logger: slog.New(handler),
		Retention: c.Retention, CheckpointInterval: c.CheckpointInterval,
	})
}

func (c *backupCommand) writeSingleBackup(
	ctx context.Context, client *metaclient.Client, writer archive.BackupWriter,
) (err error) {
	addresses := c.Meta
	var pendingKey *model.DataKey
	if !c.AllowStale {
		state, err := client.RefreshState(ctx)
		if err != nil {
			return fmt.Errorf("%w; --allow-stale copies one member without a majority", err)
		}
		addresses = state.Members
		if err := keyring.EnsureFirstKey(ctx, client); err != nil {
			return err
		}
		if pendingKey, err = keyring.FindPendingKey(ctx, client); err != nil {
			return err
		}
		if err := writer.Clock.Synchronize(ctx, client); err != nil {
			return err
		}
	} else if err := client.CheckAddresses(ctx); err != nil {
		return err
	}
	var backup *checkpoint.Backup
	writeBackup := func(directory string) (err error) {
		backup, err = writer.WriteBackup(ctx, addresses, directory, !c.AllowStale)
		return err
	}
	directory := c.Directory
	if c.Keep > 0 {
		clockReadings := []time.Time{time.Now(), writer.Clock.ReadTime()}
		directory, err = writeBackupSeries(c.Directory, int(c.Keep), clockReadings, writeBackup)
	} else {
		err = writeBackup(directory)
	}
	if err != nil {
		return err
	}
	if !c.AllowStale {
		update := &indexcmd.UpdateSettings{LastBackupAt: backup.CreatedAt.UnixMilli()}
		if _, err := client.Commit(ctx, indexcmd.Command{UpdateSettings: update}); err != nil {
			fmt.Fprintf(os.Stderr,
				"The backup is complete, but its time was not recorded for the alert on its age: %v\n", err)
		}
	}
	if pendingKey != nil {
		if err := keyring.ActivateKey(ctx, client, *pendingKey); err != nil {
			return fmt.Errorf("the backup is complete, but data key %s may still await one: %w", pendingKey.ID, err)
		}
	}
	summary := backupSummary{Directory: directory, CreatedAt: backup.CreatedAt, LogIndex: backup.Index}
	for _, file := range backup.Files {
		summary.Bytes += file.Size
	}
	if c.JSON {
		return printJSON(summary)
	}
	fmt.Printf("Wrote the index at log entry %d (%s) to %s.\n",
		summary.LogIndex, formatBytes(summary.Bytes), summary.Directory)
	return nil
}
