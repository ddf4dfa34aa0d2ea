package main

import (
	"context"
	"fmt"
	"os"

	"photostore/internal/cluster/metaclient"
	"photostore/internal/ops/fsck"
	"photostore/internal/ops/salvage"
)

type objectDropLostCommand struct {
	adminFlags
	DryRun bool `help:"List the versions, and remove nothing."`
	Force  bool `help:"Treat the replaced disks, and those of the data nodes that do not answer, as lost."`
}

func (c *objectDropLostCommand) Run(ctx context.Context) error {
	client, err := c.connect()
	if err != nil {
		return err
	}
	defer client.Close()
	// Every data node may be lost. A rollback of the removals only brings back versions that cannot be read.
	client.AcceptPendingCommits()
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
		return printJSON(report)
	}
	fmt.Fprintf(os.Stderr, "%s %d versions and %d unfinished uploads whose bytes are on no disk.\n",
		selectText(c.DryRun, "Would drop", "Dropped"), report.VersionCount, report.UploadCount)
	return nil
}

func runDropLost(
	ctx context.Context, client *metaclient.Client, options salvage.DropOptions,
) (*salvage.DropReport, error) {
	printProgress := newProgressPrinter()
	options.OnProgress = func(objectCount int64) { printProgress("looked for the bytes of %d versions", objectCount) }
	return salvage.DropLostObjects(ctx, client, options)
}
