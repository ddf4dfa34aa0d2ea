package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"photostore/internal/ops/fsck"
)

const defaultFsckWorkerCount = 8

type fsckCommand struct {
	adminFlags
	Deep              bool          `help:"Read and verify every byte of every copy."`
	MaxFindings       uint32        `default:"100" help:"Number of findings to list for each kind of fault. The counts are always complete."`
	CollectionTimeout time.Duration `default:"10s" help:"How long to wait for the deletion of a copy that is due for collection before counting it as an orphan. The wait continues while its data node is catching up."`
	Workers           uint8         `help:"Number of batches to check at once. The default is 8, and 1 with --deep."`
	MaxRate           uint32        `default:"1500000" help:"Most rows of the index to read in a second. Each object has at least two. 0 means no limit."`
	ProgressFile      string        `type:"path" placeholder:"FILE" help:"Store the progress in FILE, and continue from it if it exists. A complete audit deletes it."`
}

func (c *fsckCommand) Run(ctx context.Context) error {
	client, err := c.connect()
	if err != nil {
		return incompleteAuditError{err}
	}
	defer client.Close()
	workerCount := cmp.Or(int(c.Workers), defaultFsckWorkerCount)
	if c.Deep && c.Workers == 0 {
		workerCount = 1 // One worker keeps every disk busy.
	}
	printProgress := newProgressPrinter()
	report, err := fsck.Run(ctx, client, fsck.Options{
		Deep: c.Deep, MaxFindings: int(c.MaxFindings), CollectionTimeout: c.CollectionTimeout,
		WorkerCount: workerCount, MaxRate: int(c.MaxRate), ProgressFile: c.ProgressFile,
		OnProgress: func(objects, copies int64) {
			if !c.JSON {
				printProgress("checked %d objects, listed %d copies", objects, copies)
			}
		},
	})
	if err != nil {
		return incompleteAuditError{err}
	}
	if c.JSON {
		err = printJSON(report)
	} else {
		err = writeFsckReport(os.Stdout, report)
	}
	if err != nil {
		return incompleteAuditError{err}
	}
	if !report.IsClean() {
		return errors.New("the audit found faults")
	}
	return nil
}

// incompleteAuditError has an exit status of its own, because status 1 means that faults were found.
type incompleteAuditError struct{ error }

// ExitCode implements kong.ExitCoder.
func (incompleteAuditError) ExitCode() int { return 2 }

func writeFsckReport(output io.Writer, report *fsck.Report) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	for _, finding := range report.Findings {
		fmt.Fprintf(table, "%s\t%q\tversion %s\tblob %s\t%s\n", finding.Kind, finding.Bucket+"/"+finding.Key,
			cmp.Or(finding.VersionID, "-"), finding.Blob, strings.Join(finding.Nodes, ","))
	}
	if report.IsTruncated {
		fmt.Fprintln(table, "More findings exist. Raise --max-findings to list them.")
	}
	for _, name := range slices.Sorted(maps.Keys(report.UnreachableNodes)) {
		fmt.Fprintf(table, "Node %q could not be checked, so its copies count neither as valid nor as lost: %s\n",
			name, report.UnreachableNodes[name])
	}
	switch {
	case report.NeedsSalvage:
		fmt.Fprintln(table, "The index was restored. Uploads after the backup are orphans, and objects that were "+
			"deleted after it are dangling.\nNext, run `photostore finish-restore`.")
	case report.Dangling > 0:
		fmt.Fprintln(table, "Start every old disk that can still be read. Then `photostore object drop-lost` "+
			"removes exactly the dangling versions.")
	case !report.CollectionEnabled:
		fmt.Fprintln(table, "Collection is off, so pending copies become orphans after the grace period.")
	}
	if !report.IsClean() {
		fmt.Fprintln(table)
	}
	for _, row := range []struct {
		name        string
		count       int64
		description string
	}{
		{"objects", report.Objects, "versions in the index"},
		{"copies", report.Copies, "blobs on all disks"},
		{"pending", report.Pending, "copies of unfinished uploads and recent deletes; not a fault"},
		{"dangling", report.Dangling, "objects with a blob that has no valid copy"},
		{"under_replicated", report.UnderReplicated, "objects with a blob that has too few valid copies"},
		{"orphans", report.Orphans, "copies that should have been collected"},
		{"corrupt", report.Corrupt, "copies that fail their checksum"},
	} {
		fmt.Fprintf(table, "%s\t%d\t%s\n", row.name, row.count, row.description)
	}
	return table.Flush()
}
