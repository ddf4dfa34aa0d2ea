package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/consensus/checkpoint"
	"photostore/internal/meta/index"
)

type backupCommand struct {
	adminFlags
	Directory  string `arg:"" type:"path" help:"Empty or new directory for the backup. It will hold the secret access keys and the data keys."`
	Keep       uint16 `placeholder:"COUNT" help:"Write to a new subdirectory that is named by the time, and then remove all but the newest COUNT of those."`
	AllowStale bool   `help:"Copy the first --meta node that answers, even without a majority. The newest writes may be missing."`
}

type backupSummary struct {
	Directory string         `json:"directory"`
	CreatedAt time.Time      `json:"created_at"`
	LogIndex  model.LogIndex `json:"log_index"`
	Bytes     int64          `json:"bytes"`
}

func (c *backupCommand) Run(ctx context.Context) error {
	client, err := c.connect()
	if err != nil {
		return err
	}
	defer client.Close()
	addresses := c.Meta
	if !c.AllowStale {
		state, err := client.RefreshState(ctx)
		if err != nil {
			return fmt.Errorf("%w; --allow-stale copies one member without a majority", err)
		}
		addresses = state.Members
	}
	receiver := checkpoint.Receiver{
		FS: vfs.Default, Client: client.GetTransport(), Verifier: index.CheckpointVerifier{}, Operator: getOperator(),
	}
	var backup *checkpoint.Backup
	writeBackup := func(directory string) (err error) {
		backup, err = receiver.WriteBackup(ctx, addresses, directory, !c.AllowStale)
		return err
	}
	directory := c.Directory
	if c.Keep > 0 {
		directory, err = writeBackupSeries(c.Directory, int(c.Keep), time.Now(), writeBackup)
	} else {
		err = writeBackup(directory)
	}
	if err != nil {
		return err
	}
	if !c.AllowStale && client.GetState().Format >= model.Format2 {
		update := &indexcmd.UpdateSettings{LastBackupAt: backup.CreatedAt.UnixMilli()}
		if _, err := client.Commit(ctx, indexcmd.Command{UpdateSettings: update}); err != nil {
			fmt.Fprintf(os.Stderr,
				"The backup is complete, but its time was not recorded for the alert on its age: %v\n", err)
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
