package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/wire"
	"photostore/internal/gateway/objects"
	"photostore/internal/meta/archive"
	"photostore/internal/meta/consensus"
	"photostore/internal/meta/index"
	"photostore/internal/ops/fsck"
	"photostore/internal/ops/indexread"
	"photostore/internal/ops/rewind"
	"photostore/internal/ops/salvage"
	"photostore/internal/ops/undo"
)

// rewindConcurrency leaves most of the cluster to the clients.
const rewindConcurrency = 32

// rewindFlags belong to a restore that takes back changes in a running cluster.
type rewindFlags struct {
	clockFlags
	Revert string       `type:"path" placeholder:"BACKUP" help:"Return every object to its state in this backup, by new commits in the running cluster."`
	Only   keySelection `placeholder:"BUCKET[/PREFIX]" help:"Limit --until or --revert to these keys."`
}

func (c *restoreCommand) isRewind() bool {
	return c.Revert != "" || (!c.Until.IsZero() && !c.AcceptLoss)
}

// restoreLostIndex runs the exact restore of request if every member is empty, fenced or on an old disk.
func (c *restoreCommand) restoreLostIndex(
	ctx context.Context, transport *rpc.Client, request *wire.RestoreRequest,
) error {
	for _, address := range c.Meta {
		report, err := consensus.CallStartingNode(ctx, transport, wire.MethodRaftProbe, address,
			&wire.MemberReport{}, nodeStartTimeout)
		if err != nil || report.CanLead() || c.DryRun {
			return nil // rewindObjects reports a cluster that does not serve.
		}
	}
	request.NeedsExactIndex = true
	response, err := c.callRestore(ctx, transport, request)
	if err != nil {
		return err
	}
	doubts, err := c.waitForRestoredCluster(ctx)
	if err == nil {
		fmt.Fprintf(os.Stderr, "%s. %s.\n", describeRestoredIndex(response.LogIndex, doubts), describeDoubts(doubts))
	}
	return err
}

func (c *restoreCommand) rewindObjects(ctx context.Context, recoveryKey *archive.RecoveryKey) error {
	client, err := c.connectForObjects()
	if err != nil {
		return err
	}
	defer client.Close()
	printProgress := newProgressPrinter()
	source := archive.Source{
		Directory: cmp.Or(c.Revert, c.Directory), Until: c.Until.Time, RecoveryKey: recoveryKey, NeedsWholeLog: true,
		OnProgress: func(replayedCount, totalCount uint64) {
			printProgress("replayed %d of %d log entries", replayedCount, totalCount)
		},
	}
	if source.ClockResetIndex, err = c.findClockReset(ctx, client); err != nil {
		return err
	}
	return c.applyFormerIndex(ctx, client, source)
}

// findClockReset returns archive.Source.ClockResetIndex, if the clocks are fit to select a prefix of the log.
func (c *restoreCommand) findClockReset(ctx context.Context, client *metaclient.Client) (model.LogIndex, error) {
	if _, err := requestStatus(ctx, client); err != nil {
		return 0, fmt.Errorf("--until and --revert need a running cluster; after a loss of the metadata disks, "+
			"run `photostore restore` first: %w", err)
	}
	if c.Until.IsZero() || client.GetState().Format < model.Format5 {
		return 0, nil
	}
	if err := c.checkClock(ctx, client); err != nil {
		return 0, err
	}
	result, _, err := indexread.RunQuery(ctx, client, indexquery.Query{Clock: true})
	if err != nil {
		return 0, err
	}
	if err := undo.CheckClockResets(result.Clock, c.Until.UnixMilli()); err != nil && !c.IgnoreClock {
		return 0, err
	}
	return result.Clock.SelectPrefix(c.Until.UnixMilli()).Reset.Index, nil
}

func (c *restoreCommand) applyFormerIndex(ctx context.Context, client *metaclient.Client, source archive.Source) error {
	target, err := source.GetTime()
	if err != nil {
		return err
	}
	listing, printProgress := bufio.NewWriter(c.getReportOutput()), newProgressPrinter()
	var ids *model.IDCodec
	search := &salvage.ReplacementSearch{Cluster: client}
	options := rewind.Options{
		UseFormer: func(use func(indexread.Index) error) error {
			return source.UseIndex(ctx, index.Config{}, func(former *index.Index) error {
				ids = model.NewIDCodec(former.GetState().IDKey)
				placementMap, err := client.RefreshMap(ctx)
				if err != nil {
					return err
				}
				search.Former = localIndex{former, placementMap, client.GetTransport()}
				return errors.Join(use(search.Former), search.Close())
			})
		},
		CheckListedTime: func(isSelected func(indexcmd.ObjectKey) bool) error {
			return source.CheckListedTime(ctx, isSelected)
		},
		ScanLaterBatches: func(visit func(*indexcmd.Batch) bool) error { return source.ScanLaterBatches(ctx, visit) },
		Bucket:           c.Only.bucket, Prefix: c.Only.prefix,
		Target: target, IsDryRun: c.DryRun, Concurrency: rewindConcurrency,
		OnEvent: func(event rewind.Event) {
			if c.DryRun || slices.Contains(rewind.ExceptionalActions, event.Action) {
				fmt.Fprintln(listing, formatRewindEvent(event, ids))
			}
		},
		OnDifference: func(difference string) { fmt.Fprintf(listing, "unchanged\t%s\n", difference) },
		OnProgress: func(report *rewind.Report) {
			_ = listing.Flush() // The last call returns the error again.
			printProgress("%s", formatRewindCounts(report))
		},
	}
	if source.Until.IsZero() {
		options.SearchDisks = search.ListReplacements
	}
	report, err := rewind.Run(ctx, rewindCluster{client, newObjectStore(client)}, options)
	if err != nil && report != nil && !c.DryRun {
		err = fmt.Errorf("%w; to continue, run the command again%s", err,
			selectText(c.Until.IsZero(), "", " with --until "+c.Until.UTC().Format(time.RFC3339Nano)))
	}
	if err := errors.Join(err, listing.Flush()); err != nil {
		return err
	}
	if c.JSON {
		err = printJSON(report)
	} else {
		c.printRewindSummary(report)
	}
	if count := report.ActionCounts[rewind.ActionFailed]; err == nil && count > 0 {
		return fmt.Errorf("%d steps failed; remove their causes, and run the command again", count)
	}
	if count := report.ActionCounts[rewind.ActionLost]; err == nil && count > 0 && !c.DryRun {
		return fmt.Errorf("%d versions cannot return, because their bytes were collected", count)
	}
	return err
}

func formatRewindEvent(event rewind.Event, ids *model.IDCodec) string {
	line := fmt.Sprintf("%s\t%s", event.Action, formatObjectName(event.Bucket, event.Key))
	if version := event.Version; version != nil {
		line += "\tversion " + selectText(version.IsNullVersion, "null", ids.FormatID(uint64(version.Version)))
	}
	if event.Err != nil {
		line += fmt.Sprintf("\t%q", event.Err)
	}
	return line
}

func formatRewindCounts(report *rewind.Report) string {
	counts := report.ActionCounts
	return fmt.Sprintf("%d keys, of which %d undeleted, %d reverted, %d deleted, %d retagged, and "+
		"%d skipped because clients changed them meanwhile; %d versions no longer have their bytes", report.KeyCount,
		counts[rewind.ActionUndelete], counts[rewind.ActionRevert], counts[rewind.ActionDelete],
		counts[rewind.ActionRetag],
		counts[rewind.ActionSkip], counts[rewind.ActionLost])
}

func (c *restoreCommand) printRewindSummary(report *rewind.Report) {
	target, counts := selectText(c.Until.IsZero(), "the backup", formatTime(c.Until.Time)), report.ActionCounts
	verb := selectText(counts[rewind.ActionLost]+counts[rewind.ActionFailed] > 0, "Returned only in part to",
		"Returned to")
	fmt.Printf("%s %s: %s.\n", selectText(c.DryRun, "Dry run for", verb), target, formatRewindCounts(report))
	if len(report.RecreatedBuckets) > 0 {
		fmt.Printf("Buckets that return with their settings: %s.\n", strings.Join(report.RecreatedBuckets, ", "))
	}
	if count := counts[rewind.ActionKeep] + counts[rewind.ActionExport]; count > 0 {
		fmt.Printf("The buckets %s keep %d versions that are not current. Delete what you do not need.\n",
			salvage.FormatExportBucketName("BUCKET"), count)
	}
	if count := counts[rewind.ActionRelock]; count > 0 {
		fmt.Printf("%d legal holds and retentions are put back.\n", count)
	}
	if len(report.Differences) > 0 {
		fmt.Println("Settings and access keys stay as they are now. The `unchanged` lines list what differs.")
	}
	if c.DryRun {
		fmt.Println("Nothing was changed.")
	}
}

// rewindCluster implements rewind.Cluster.
type rewindCluster struct {
	*metaclient.Client
	store *objectStore
}

func (c rewindCluster) FindMissingBlobs(
	ctx context.Context, blobs []model.BlobRef,
) (missing map[model.BlobID]struct{}, nodeErr, err error) {
	missing, unreachableNodes, err := fsck.FindMissingBlobs(ctx, c.Client, blobs)
	if len(unreachableNodes) > 0 {
		nodeErr = fmt.Errorf("only data nodes that do not answer may have the bytes: %s",
			strings.Join(slices.Sorted(maps.Keys(unreachableNodes)), ", "))
	}
	return missing, nodeErr, err
}

func (c rewindCluster) CopyObject(ctx context.Context, request rewind.Copy) error {
	source := request.Source
	content, err := c.store.readers.OpenReader(ctx, source, 0, source.Size)
	if err != nil {
		return err
	}
	defer content.Close()
	_, err = c.store.writers.Put(ctx, objects.PutRequest{
		Requester: metaclient.NoRequester, Bucket: request.Bucket, Key: source.Key, Attributes: request.Attributes,
		Condition: request.Condition, StorageClass: source.StorageClass, Lock: request.Lock, IgnoresQuota: true,
		Rewind: request.Rewind, Original: source, FirstVersion: source.GetFirstVersion(),
		Payload: objects.Payload{Reader: content, Size: source.Size, KnownMD5: &source.MD5},
	})
	return err
}

func (c rewindCluster) OpenExportBucket(ctx context.Context, name string, mayCreate bool) (*model.Bucket, error) {
	if !mayCreate {
		return salvage.FindExportBucket(ctx, c.Client, name)
	}
	return salvage.EnsureExportBucket(ctx, c.Client, name)
}
