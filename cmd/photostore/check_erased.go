package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"text/tabwriter"
	"time"

	"photostore/internal/meta/archive"
	"photostore/internal/ops/deletionproof"
)

type checkErasedCommand struct {
	adminFlags
	clockFlags
	Target              keySelection  `arg:"" optional:"" placeholder:"BUCKET[/PREFIX]" help:"Look for old versions only here. All disks are checked in any case."`
	Before              pastTime      `required:"" placeholder:"TIME" help:"A time such as 2027-01-08T14:05:00Z, or a duration before now such as 96h."`
	VersionsGone        pastTime      `placeholder:"TIME" help:"For buckets with versioning or removed tags, a time by which the deleted versions had expired or been removed."`
	Backups             []string      `xor:"backups" sep:"none" type:"existingdir" placeholder:"DIRECTORY" help:"A directory that holds backups of the index. Repeat it for each."`
	NoBackups           bool          `xor:"backups" help:"State that no backup is left."`
	CheckedDestinations bool          `help:"State that you have checked the destination of every mirror."`
	WipedReplacedDisks  bool          `help:"State that every data disk that was replaced has been wiped or destroyed."`
	WipedUnknownDisks   bool          `help:"State that every data disk that a restored index lacks has been retired, wiped or destroyed."`
	KeepRestoredObjects bool          `help:"State that every object that undo or restore --until has brought back is meant to stay."`
	Timeout             time.Duration `default:"10m" help:"How long a data node may take to compare its disk with the index and to erase."`
}

func (c *checkErasedCommand) Run(ctx context.Context) error {
	report, err := c.runCheck(ctx)
	if err != nil {
		return incompleteAuditError{err}
	}
	if c.JSON {
		err = printJSON(report)
	} else {
		err = printDeletionProof(report)
	}
	if err == nil && !report.IsErased {
		return errors.New("some of what was deleted before " + formatTime(report.Before) + " may still be stored")
	}
	return err
}

func (c *checkErasedCommand) runCheck(ctx context.Context) (*deletionproof.Report, error) {
	client, err := c.connect()
	if err != nil {
		return nil, err
	}
	defer client.Close()
	if err := c.checkClock(ctx, client); err != nil {
		return nil, err
	}
	bucket, prefix := c.Target.bucket, c.Target.prefix
	return deletionproof.Run(ctx, client, deletionproof.Options{
		Before: c.Before.Time, Bucket: bucket, Prefix: prefix, BackupDirectories: c.Backups, HasNoBackups: c.NoBackups,
		HasCheckedDestinations: c.CheckedDestinations, FindOldestBackupFile: archive.FindOldestFile,
		FindLowestBackupIndex: archive.FindLowestLogIndex,
		NodeTimeout:           c.Timeout, OnProgress: newProgressPrinter(), VersionsGoneAt: c.VersionsGone.Time,
		HasWipedReplacedDisks: c.WipedReplacedDisks, HasWipedUnknownDisks: c.WipedUnknownDisks,
		KeepsRestoredObjects: c.KeepRestoredObjects, HasArchive: archive.HasArchive,
	})
}

func printDeletionProof(report *deletionproof.Report) error {
	if report.IsErased {
		fmt.Printf("Everything that was deleted before %s has left the data disks, their flash caches,\n"+
			"the metadata nodes, the backups and the mirrors. Logs and forgotten nodes are not covered.\n",
			formatTime(report.Before))
		return nil
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "HOLDER\tNAME\tREASON")
	for _, holder := range report.Holders {
		fmt.Fprintf(table, "%s\t%s\t%s\n", holder.Kind, cmp.Or(holder.Name, "-"), holder.Reason)
	}
	return table.Flush()
}
