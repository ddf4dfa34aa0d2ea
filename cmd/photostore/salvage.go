package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"

	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/ops/salvage"
)

// searchFlags configure the search for uploads that a restored index lacks.
type searchFlags struct {
	Concurrency int    `default:"64" help:"Number of keys to work on at once, up to 64."`
	WorkDir     string `type:"existingdir" placeholder:"DIRECTORY" help:"Where to sort the blobs that the index lacks. The default is the temporary directory."`
}

func (f *searchFlags) runSalvage(
	ctx context.Context, client *metaclient.Client, writeVersion salvage.WriteFunc,
) (*salvage.Report, error) {
	if err := checkTransferCount(f.Concurrency); err != nil {
		return nil, err
	}
	printProgress := newProgressPrinter()
	return salvage.Run(ctx, client, salvage.Options{
		WriteVersion: writeVersion, Concurrency: f.Concurrency, WorkDirectory: f.WorkDir,
		OnProgress: func(progress salvage.Progress) {
			printProgress("searched %.0f%% of the disks, handled %d uploads",
				100*progress.ScannedShare, progress.UploadCount)
		},
	})
}

type salvageCommand struct {
	adminFlags
	searchFlags
	DryRun bool `help:"Count the uploads and their bytes, and write no object."`
}

func (c *salvageCommand) Run(ctx context.Context) error {
	client, err := c.connectForObjects()
	if err != nil {
		return err
	}
	defer client.Close()
	if status, err := requestStatus(ctx, client); err != nil {
		return err
	} else if !salvage.IsNeeded(status) {
		return errors.New("salvage works only between `photostore restore --accept-loss` or " +
			"`photostore init --adopt` and `photostore collection on`")
	}
	var writeVersion salvage.WriteFunc
	if !c.DryRun {
		writeVersion = newObjectStore(client).writeVersion
	}
	report, err := c.runSalvage(ctx, client, writeVersion)
	if err != nil {
		return err
	}
	if c.JSON {
		err = printJSON(report)
	} else {
		writeSalvageReport(os.Stdout, report)
		fmt.Println("Next, run `photostore finish-restore`, which turns collection on.")
	}
	if err == nil && !c.DryRun && (report.UnsalvagedCount > 0 || report.MayMissUploads) {
		return errors.New("the salvage is incomplete; remove the causes above, and run it again")
	}
	return err
}

func writeSalvageReport(output io.Writer, report *salvage.Report) {
	for _, failure := range report.Failures {
		fmt.Fprintln(output, "Not salvaged:", failure)
	}
	for _, name := range slices.Sorted(maps.Keys(report.UnreachableNodes)) {
		fmt.Fprintf(output, "Node %q was not searched: %s\n", name, report.UnreachableNodes[name])
	}
	fmt.Fprintf(output, "The disks hold %d objects and %d fragments (%s) that the index lacks.\n",
		report.ObjectCount, report.FragmentCount, formatBytes(report.Bytes))
	fmt.Fprintf(output, "This run salvaged %d uploads, and %d are not salvaged.\n",
		report.WrittenCount, report.UnsalvagedCount)
	if len(report.Buckets) > 0 {
		fmt.Fprintf(output, "Destination buckets: %s.\n", strings.Join(report.Buckets, ", "))
	}
}

// checkSalvageReport fails if collection could delete an upload that the operator has not given up.
func checkSalvageReport(report *salvage.Report, ignoresUnreachableNodes bool, discardedCount int64) error {
	switch {
	case report.MayMissUploads && !ignoresUnreachableNodes:
		return fmt.Errorf(
			"the data nodes %s do not answer, and may hold every copy of uploads that are newer than the backup; "+
				"start them, or give --force", strings.Join(slices.Sorted(maps.Keys(report.UnreachableNodes)), ", "))
	case report.UnsalvagedCount > 0 && report.UnsalvagedCount != discardedCount:
		return fmt.Errorf("collection would delete %d uploads that the restored index lacks; "+
			"keep them with `photostore salvage`, or give --discard-uploads %[1]d", report.UnsalvagedCount)
	}
	return nil
}

// checkNothingToSalvage refuses to call retired nodes safe to switch off while they may hold uploads
// that a restored index lacks. Retirement copies only the blobs that the index has.
func checkNothingToSalvage(ctx context.Context, client *metaclient.Client, ids []model.NodeID) error {
	status, err := requestStatus(ctx, client)
	if err != nil {
		return err
	}
	for _, node := range selectNodes(status, ids) {
		if !node.IsUsageKnown && status.Settings.NeedsSalvage {
			return fmt.Errorf("%s is retired, but it is down and no salvage has searched it; if its disk was in use "+
				"after the backup, start it before `photostore finish-restore`, and do not erase it", node.Name)
		}
		if node.BlobCount > 0 && (status.Settings.NeedsSalvage || node.NeedsSalvage) {
			return fmt.Errorf("%s is retired, but may hold uploads that the restored index lacks; "+
				"keep it running until `photostore finish-restore` has succeeded", node.Name)
		}
	}
	return nil
}
