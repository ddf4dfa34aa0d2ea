package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/rpc"
	"photostore/internal/meta/archive"
	"photostore/internal/meta/index"
	"photostore/internal/ops/fsck"
	"photostore/internal/ops/salvage"
)

// lossReport says which versions of a restored index have lost their bytes.
type lossReport struct {
	LogIndex         model.LogIndex `json:"log_index"`
	VersionCount     int64          `json:"versions"`
	LostCount        int            `json:"without_bytes"`
	UnreachableNodes []string       `json:"unreachable_nodes"`
	// SearchError is why the disks were not searched for the blobs that a version may have got after the backup.
	SearchError string `json:"search_error,omitempty"`
}

// printLosses lists the versions of restored without bytes on output. cluster need not answer.
func printLosses(
	ctx context.Context, restored fsck.Index, cluster *metaclient.Client, output *os.File,
) (report lossReport, err error) {
	search := &salvage.ReplacementSearch{Cluster: cluster, Former: restored}
	defer func() { err = errors.Join(err, search.Close()) }()
	hasLaterBlobs := func(version fsck.LostVersion) bool {
		if report.SearchError != "" {
			return false
		}
		replacements, err := search.ListReplacements(ctx, version.Bucket, version.Object)
		if err != nil {
			report.SearchError = err.Error()
		}
		return len(replacements) > 0
	}
	isDropped, err := salvage.NewDropPredicate(ctx, restored)
	if err != nil {
		return report, err
	}
	printProgress := newProgressPrinter()
	err = fsck.WalkLosses(ctx, restored, func(versionCount int64) {
		report.VersionCount = versionCount
		printProgress("looked for the bytes of %d versions", versionCount)
	}, func(losses fsck.Losses) error {
		for _, version := range losses.Versions {
			if !isDropped(version.Object) || hasLaterBlobs(version) {
				continue
			}
			report.LostCount++
			fmt.Fprintf(output, "no bytes: %s, version %s\n",
				formatObjectName(version.Bucket, version.Object.Key), version.VersionID)
		}
		report.UnreachableNodes = slices.Sorted(maps.Keys(losses.UnreachableNodes))
		return nil
	})
	if err != nil {
		return report, err
	}
	fmt.Fprintf(output, "%d of the %d versions in that state no longer have their bytes.\n",
		report.LostCount, report.VersionCount)
	if report.SearchError != "" {
		fmt.Fprintf(output, "A re-encryption may have stored some of them again, which `finish-restore` would find. "+
			"This command could not search for those: %s.\n", report.SearchError)
	}
	if len(report.UnreachableNodes) > 0 {
		fmt.Fprintf(output, "These data nodes did not answer, and may still hold some: %s.\n",
			strings.Join(report.UnreachableNodes, ", "))
	}
	return report, nil
}

// getReportOutput keeps text out of a JSON result.
func (f *outputFlags) getReportOutput() *os.File {
	if f.JSON {
		return os.Stderr
	}
	return os.Stdout
}

// previewRestore builds the index in temporary files, and changes nothing in the cluster.
func (c *restoreCommand) previewRestore(ctx context.Context, recoveryKey *archive.RecoveryKey) error {
	client, err := c.connect()
	if err != nil {
		return err
	}
	defer client.Close()
	printProgress := newProgressPrinter()
	source := archive.Source{
		Directory: c.Directory, Until: c.Until.Time, RecoveryKey: recoveryKey, OnEarlyEnd: c.printEarlyEnd,
		OnProgress: func(replayedCount, totalCount uint64) {
			printProgress("replayed %d of %d log entries", replayedCount, totalCount)
		},
	}
	if err := source.CheckListedTime(ctx, nil); err != nil {
		return err
	}
	var report lossReport
	err = source.UseIndex(ctx, index.Config{}, func(rebuilt *index.Index) (err error) {
		local := localIndex{rebuilt, rebuilt.GetMap(), client.GetTransport()}
		// A running cluster knows where the blobs have moved since.
		if current, err := client.RefreshMap(ctx); err == nil {
			local.placementMap = current
		}
		report, err = printLosses(ctx, local, client, c.getReportOutput())
		report.LogIndex = rebuilt.GetPosition().Index
		return err
	})
	if err != nil {
		return err
	}
	if c.JSON {
		return printJSON(report)
	}
	fmt.Printf("The backup restores the index up to log entry %d. Nothing was changed.\n", report.LogIndex)
	return nil
}

// localIndex implements fsck.Index on an index that no metadata node serves.
type localIndex struct {
	index        *index.Index
	placementMap *ring.Map
	transport    *rpc.Client
}

func (l localIndex) QueryAll(
	_ context.Context, queries []indexquery.Query,
) ([]indexquery.QueryResult, indexquery.State, error) {
	return l.index.Read(queries)
}

func (l localIndex) RefreshMap(context.Context) (*ring.Map, error) { return l.placementMap, nil }

func (l localIndex) GetTransport() *rpc.Client { return l.transport }
