package main

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/ops/salvage"
)

type collectionCommand struct {
	adminFlags
	searchFlags
	State          string `arg:"" enum:"on,off" help:"on lets data nodes delete blobs that the index does not list; off keeps them."`
	Force          bool   `help:"Turn collection on although some partitions lack verified copies. After a restore, that can lose objects."`
	DiscardUploads int64  `placeholder:"COUNT" help:"After a restore, let collection delete the uploads that are not salvaged, if there are exactly this many."`
}

func (c *collectionCommand) Run(ctx context.Context) error {
	if c.State == "off" {
		return c.updateSettings(ctx, &indexcmd.UpdateSettings{CollectionEnabled: new(false)})
	}
	client, err := c.connect()
	if err != nil {
		return err
	}
	defer client.Close()
	status, err := requestStatus(ctx, client)
	if err != nil {
		return err
	}
	// The state machine has this guard only from format 2 on, and applies it after the long search.
	if !c.Force && !status.Settings.CollectionEnabled {
		placementMap, err := client.RefreshMap(ctx)
		if err != nil {
			return err
		}
		if err := placementMap.CheckCollectionSafety(); err != nil {
			return err
		}
	}
	report := &salvage.Report{}
	if salvage.IsNeeded(status) {
		if report, err = c.checkUnsalvagedUploads(ctx, client); err != nil {
			return err
		}
	}
	if err := enableCollection(ctx, client, report, c.Force); err != nil {
		return err
	}
	return c.updateSettings(ctx, nil)
}

// checkUnsalvagedUploads searches the disks, and fails if collection would delete an upload that the
// operator has not discarded.
func (c *collectionCommand) checkUnsalvagedUploads(
	ctx context.Context, client *metaclient.Client,
) (*salvage.Report, error) {
	report, err := c.runSalvage(ctx, client, nil)
	switch {
	case err != nil:
		return nil, fmt.Errorf("search for uploads that are newer than the backup: %w", err)
	case report.MayMissUploads && !c.Force:
		return nil, fmt.Errorf(
			"the data nodes %s do not answer, and may hold every copy of uploads that are newer than the backup; "+
				"start them, or give --force", strings.Join(slices.Sorted(maps.Keys(report.UnreachableNodes)), ", "))
	case report.UnsalvagedCount > 0 && report.UnsalvagedCount != c.DiscardUploads:
		return nil, fmt.Errorf("collection would delete %d uploads that the restored index lacks; "+
			"keep them with `photostore salvage`, or give --discard-uploads %[1]d", report.UnsalvagedCount)
	}
	return report, nil
}

// enableCollection turns collection on in the index, and then on the disks that report has searched.
func enableCollection(
	ctx context.Context, client *metaclient.Client, report *salvage.Report, allowsUnverifiedCopies bool,
) error {
	_, err := client.Commit(ctx, indexcmd.Command{UpdateSettings: &indexcmd.UpdateSettings{
		CollectionEnabled: new(true), AllowUnverifiedCopies: allowsUnverifiedCopies, SalvagedLineage: report.Lineage,
	}})
	if err != nil {
		return err
	}
	if err := report.AllowCollection(ctx, client.GetTransport()); err != nil {
		return err
	}
	return waitWithProgress(ctx, func() (*statusapi.Status, error) { return requestStatus(ctx, client) },
		func(status *statusapi.Status) (string, bool, error) {
			isPending := slices.ContainsFunc(status.DataNodes, func(node statusapi.DataNodeStatus) bool {
				return node.NeedsSalvage && node.DiskError == "" && report.HasSearched(node)
			})
			if !isPending {
				return "", true, nil
			}
			// A node that restarts before it has stored the permission needs it again.
			return "waiting for the data nodes to store the end of the salvage", false,
				report.AllowCollection(ctx, client.GetTransport())
		})
}
