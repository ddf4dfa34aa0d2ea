package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/ops/fsck"
	"photostore/internal/ops/salvage"
)

const openInstructions = "Next, copy the uploads that you need from the salvaged buckets, and repeat the\n" +
	"revocations of access keys, the deletes and the changes to ACLs and buckets that the restored index lacks.\n" +
	"`photostore open --key ID` admits your own key for that. Then let all clients in with `photostore open`."

type finishRestoreCommand struct {
	adminFlags
	searchFlags
	Force          bool   `help:"Continue although the data nodes that do not answer may hold every copy of some objects."`
	Report         string `type:"path" placeholder:"FILE" help:"Append a line for each dropped version: the word dropped, a tab and BUCKET/KEY."`
	DiscardUploads int64  `placeholder:"COUNT" help:"Give up the uploads that cannot be salvaged, if there are exactly this many."`
}

type finishRestoreReport struct {
	Salvage  *salvage.Report     `json:"salvage"`
	Dropped  *salvage.DropReport `json:"dropped"`
	IsClosed bool                `json:"closed"`
}

func (c *finishRestoreCommand) Run(ctx context.Context) error {
	client, err := c.connectForObjects()
	if err != nil {
		return err
	}
	defer client.Close()
	status, err := waitForDataNodes(ctx, client)
	if err != nil {
		return err
	}
	output := io.Writer(os.Stdout)
	if c.JSON {
		output = os.Stderr
	}
	if status.Settings.BackgroundPaused {
		fmt.Fprintln(output, "Background work is paused, so blobs that have moved since the backup stay unreadable.\n"+
			"Run `photostore background resume`.")
	}
	listing, err := os.OpenFile(cmp.Or(c.Report, os.DevNull), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	var report finishRestoreReport
	if salvage.IsNeeded(status) {
		err = c.runSteps(ctx, client, status, output, listing, &report)
	} else {
		err = reportEarlierExport(ctx, client, output)
	}
	if err := errors.Join(err, listing.Close()); err != nil {
		return fmt.Errorf("%w; `photostore finish-restore` continues where it stopped", err)
	}
	report.IsClosed = client.GetState().IsClosed
	if report.IsClosed {
		fmt.Fprintln(output, "\n"+openInstructions)
	}
	if c.JSON {
		return printJSON(report)
	}
	return nil
}

// reportEarlierExport names the buckets of a salvage, because their uploads stay absent from the original buckets.
func reportEarlierExport(ctx context.Context, client *metaclient.Client, output io.Writer) error {
	result, _, err := client.Query(ctx, indexquery.Query{ListBuckets: true})
	if err != nil {
		return err
	}
	var names []string
	for _, bucket := range result.Buckets {
		if bucket.Creator == model.SalvageCreator {
			names = append(names, bucket.Name)
		}
	}
	fmt.Fprintln(output, "No disk holds uploads that a restore has taken from the index.", selectText(len(names) == 0,
		"Nothing is left to do.", "Those that were salvaged are only in "+strings.Join(names, ", ")+
			". Copy the ones that you need with an S3 client, and then delete those buckets."))
	return nil
}

// runSteps drops before it salvages, so that the remaining blobs of a dropped version are exported too.
func (c *finishRestoreCommand) runSteps(
	ctx context.Context, client *metaclient.Client, status *statusapi.Status, output, listing io.Writer,
	report *finishRestoreReport,
) (err error) {
	if status.Settings.NeedsSalvage {
		report.Dropped, err = runDropLost(ctx, client, salvage.DropOptions{
			IgnoresUnreachableNodes: c.Force, RequiresReversibility: true, WorkDirectory: c.WorkDir,
			OnVersion: func(version fsck.LostVersion) error {
				_, err := fmt.Fprintf(listing, "dropped\t%s\n", formatObjectName(version.Bucket, version.Object.Key))
				return err
			},
		})
		if err != nil {
			return err
		}
		fmt.Fprintf(output, "Dropped %d versions and %d unfinished uploads whose bytes are on no disk.\n",
			report.Dropped.VersionCount, report.Dropped.UploadCount)
		writeRewrittenCount(output, report.Dropped, false)
	}
	if report.Salvage, err = c.runSalvage(ctx, client, newObjectStore(client).writeVersion); err != nil {
		return err
	}
	writeSalvageReport(output, report.Salvage)
	if err := checkSalvageReport(report.Salvage, c.Force, c.DiscardUploads); err != nil {
		return err
	}
	if !status.Settings.NeedsSalvage && !status.Settings.CollectionEnabled {
		return errors.New("the late disks are salvaged, but an operator has turned collection off; " +
			"run `photostore collection on`")
	}
	// The partitions of those versions would never be verified.
	if err := checkLockedLosses(report.Dropped); err != nil {
		return fmt.Errorf("%w; until then, only `photostore collection on --force` reclaims space", err)
	}
	needsRewrite := false
	if !status.Settings.CollectionEnabled {
		if needsRewrite, err = waitForVerifiedCopies(ctx, client); err != nil {
			return err
		}
	}
	if err := enableCollection(ctx, client, report.Salvage, needsRewrite); err != nil {
		return err
	}
	fmt.Fprintln(output, "Garbage collection is on.")
	if needsRewrite {
		fmt.Fprintln(output, "Some stripe groups lack too many verified fragments for a repair. Their intact blobs "+
			"now enter new stripes; `photostore status` shows SAFE when that has ended.")
	}
	return nil
}

// waitForDataNodes returns a status for which every running data node has had time to report.
func waitForDataNodes(ctx context.Context, client *metaclient.Client) (status *statusapi.Status, err error) {
	if _, err := client.RefreshState(ctx); err != nil {
		return nil, err
	}
	err = waitWithProgress(ctx, func() (*statusapi.Status, error) { return requestStatus(ctx, client) },
		func(received *statusapi.Status) (string, bool, error) {
			status = received
			isPending := slices.ContainsFunc(status.DataNodes, func(node statusapi.DataNodeStatus) bool {
				return node.State == "up" && !node.IsUsageKnown
			})
			return "waiting for the data nodes to report", !isPending && !status.IsLeaderNew, nil
		})
	return status, err
}

// waitForVerifiedCopies returns when collection may start. needsRewrite means that groups remain unverified, because
// their damaged stripes may be undecodable, and no stripe is rewritten while collection is off.
func waitForVerifiedCopies(ctx context.Context, client *metaclient.Client) (needsRewrite bool, err error) {
	err = waitWithProgress(ctx, func() (*ring.Map, error) { return client.RefreshMap(ctx) },
		func(placementMap *ring.Map) (string, bool, error) {
			if placementMap.CheckCollectionSafety() == nil {
				return "", true, nil
			}
			if placementMap.LacksOnlyUnreadableGroups() {
				status, statusErr := requestStatus(ctx, client)
				needsRewrite = statusErr == nil && status.Coding != nil && status.Coding.DamagedStripes > 0
			}
			count := placementMap.CountPartitionsBelow(placementMap.GetReplicaCount())
			message := selectText(count > 0, fmt.Sprint(count, " partitions"), "some stripe groups") +
				" still lack verified copies (see `photostore status`); `photostore open` need not wait for them"
			return message, needsRewrite, nil
		})
	return needsRewrite, err
}
