package main

import (
	"context"
	"fmt"
	"slices"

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
	// The state machine has this guard too, but applies it only after the long search.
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
		if report, err = c.runSalvage(ctx, client, nil); err != nil {
			return fmt.Errorf("search for uploads that are newer than the backup: %w", err)
		}
		if err := checkSalvageReport(report, c.Force, c.DiscardUploads); err != nil {
			return err
		}
	}
	if err := enableCollection(ctx, client, report, c.Force); err != nil {
		return err
	}
	return c.updateSettings(ctx, nil)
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
