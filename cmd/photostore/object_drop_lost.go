package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"photostore/internal/cluster/metaclient"
	"photostore/internal/ops/fsck"
	"photostore/internal/ops/salvage"
)

type objectDropLostCommand struct {
	adminFlags
	DryRun bool `help:"List the versions, and remove nothing."`
	Force  bool `help:"Treat the disks and log directories that are replaced, unreadable or do not answer as lost."`
}

func (c *objectDropLostCommand) Run(ctx context.Context) error {
	client, err := c.connectForObjects()
	if err != nil {
		return err
	}
	defer client.Close()
	// Every data node may be lost. A rollback of the removals only brings back versions that cannot be read.
	client.AcceptPendingCommits()
	defer warnOfPendingCommit(client)
	report, err := runDropLost(ctx, client, salvage.DropOptions{
		IsDryRun: c.DryRun, IgnoresUnreachableNodes: c.Force,
		OnVersion: func(version fsck.LostVersion) (err error) {
			if !c.JSON {
				_, err = fmt.Printf("%s\t%s\n", version.VersionID, formatObjectName(version.Bucket, version.Object.Key))
			}
			return err
		},
	})
	if err != nil {
		return err
	}
	if c.JSON {
		return errors.Join(printJSON(report), checkLockedLosses(report))
	}
	fmt.Fprintf(os.Stderr, "%s %d versions and %d unfinished uploads whose bytes are on no disk.\n",
		selectText(c.DryRun, "Would drop", "Dropped"), report.VersionCount, report.UploadCount)
	writeRewrittenCount(os.Stderr, report, c.DryRun)
	return checkLockedLosses(report)
}

// checkLockedLosses takes nil for no report.
func checkLockedLosses(report *salvage.DropReport) error {
	if report == nil || report.LockedCount == 0 {
		return nil
	}
	return fmt.Errorf("%d versions without bytes stay, because Object Lock protects them; bring back a disk that has "+
		"them, or repeat this once their legal hold is removed and their retention has ended", report.LockedCount)
}

func writeRewrittenCount(output io.Writer, report *salvage.DropReport, isDryRun bool) {
	if report.RewrittenCount > 0 {
		fmt.Fprintf(output, "%s %d versions again whose bytes were in stripes or later blobs that the index lacks.\n",
			selectText(isDryRun, "Would store", "Stored"), report.RewrittenCount)
	}
}

func runDropLost(
	ctx context.Context, client *metaclient.Client, options salvage.DropOptions,
) (*salvage.DropReport, error) {
	printProgress := newProgressPrinter()
	options.OnProgress = func(objectCount int64) { printProgress("looked for the bytes of %d versions", objectCount) }
	options.ReplaceBlobs = newObjectStore(client).writers.ReplaceBlobs
	options.OnLockedVersion = func(version fsck.LostVersion) {
		fmt.Fprintf(os.Stderr, "locked\t%s\t%s\n",
			version.VersionID, formatObjectName(version.Bucket, version.Object.Key))
	}
	return salvage.DropLostObjects(ctx, client, options)
}
