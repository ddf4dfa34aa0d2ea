package main

import (
	"context"
	"fmt"
	"sync/atomic"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/wire"
	"photostore/internal/meta/index"
	"photostore/internal/meta/restore"
)

type rehearsalReport struct {
	LogIndex model.LogIndex `json:"log_index"`
	// Checksum is index.Index.ComputeRowChecksum.
	Checksum uint64 `json:"checksum,string"`
}

// rehearseRestore builds the index from the data nodes on this host. It seals nothing, so the cluster may be running.
func (c *restoreCommand) rehearseRestore(
	ctx context.Context, transport *rpc.Client, credentials *rpc.Credentials,
) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var known atomic.Pointer[wire.RestoreState]
	known.Store(new(wire.RestoreState))
	go wait.Repeat(ctx, wire.AnnouncementInterval, func() {
		if state, err := wire.MethodDescribeRestore.Call(ctx, transport, c.Meta[0], &rpc.Empty{}); err == nil {
			known.Store(state)
		}
	})
	printProgress := newProgressPrinter()
	source := restore.Source{
		AcceptsLoss: c.AcceptLoss, Transport: transport, CheckCluster: credentials.CheckCluster,
		GivesUpSilentNodes: c.GiveUpSilentNodes,
		ListDisks:          func() []wire.DiskAnnouncement { return known.Load().Disks },
		OnProgress:         func(description string) { printProgress("%s", description) },
	}
	var report rehearsalReport
	err := source.UseIndex(ctx, index.Config{}, func(rebuilt restore.Result) (err error) {
		report.LogIndex = rebuilt.Index.GetPosition().Index
		report.Checksum, err = rebuilt.Index.ComputeRowChecksum(ctx)
		return err
	})
	if err != nil {
		return err
	} else if c.JSON {
		return printJSON(report)
	}
	fmt.Printf("The data nodes restore the index up to log entry %d. Nothing was changed.\n", report.LogIndex)
	return nil
}
