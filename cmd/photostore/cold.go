package main

import (
	"context"
	"fmt"

	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/wire"
)

type coldCommand struct {
	Scan coldScanCommand `cmd:"" help:"Apply the lifecycle rules now, and code the objects of the cold classes without delay."`
}

type coldScanCommand struct {
	adminFlags
	Wait bool `help:"Show progress, and return when the objects are in stripes and their replicas are released."`
}

func (c *coldScanCommand) Run(ctx context.Context) error {
	client, err := c.connect()
	if err != nil {
		return err
	}
	defer client.Close()
	_, state, err := client.Query(ctx, indexquery.Query{Settings: true})
	if err != nil {
		return err
	}
	if state.Format < model.Format6 {
		return fmt.Errorf("the cluster has format %d, and storage classes need %d: finish the upgrade first",
			state.Format, model.Format6)
	}
	requestScan := func() (*wire.ScanLifecycleResponse, error) {
		return metaclient.CallLeader(ctx, client, wire.MethodScanLifecycle,
			&wire.ScanLifecycleRequest{MinIndex: state.Index})
	}
	if _, err := requestScan(); err != nil {
		return err
	}
	if c.Wait {
		err := waitWithProgress(ctx, requestScan, func(scan *wire.ScanLifecycleResponse) (string, bool, error) {
			return "applying the lifecycle rules", scan.IsFinished, nil
		})
		if err != nil {
			return err
		}
		if err := waitForStripes(ctx, client); err != nil {
			return err
		}
	}
	result, _, err := client.Query(ctx, indexquery.Query{Coding: &indexquery.CodingQuery{}})
	if err != nil {
		return err
	}
	counts := result.Coding.Counts
	if c.JSON {
		return printJSON(map[string]any{
			"finished": c.Wait, "stripes": counts.Stripes, "queued_blobs": counts.QueuedBlobs,
		})
	}
	fmt.Printf("The scan %s. The cluster has %d stripes, and %d blobs wait for others of their size.\n",
		selectText(c.Wait, "is finished", "has begun"), counts.Stripes, counts.QueuedBlobs)
	return nil
}

// waitForStripes drains the coding queue, and waits for the end of that generation, at which the data nodes read its
// part of the deletion log.
func waitForStripes(ctx context.Context, client *metaclient.Client) error {
	requestFlush := func() (*wire.FlushCodingResponse, error) {
		return metaclient.CallLeader(ctx, client, wire.MethodFlushCoding, &rpc.Empty{})
	}
	err := waitWithProgress(ctx, requestFlush, func(flush *wire.FlushCodingResponse) (string, bool, error) {
		if flush.HasNoCode && flush.QueuedBlobs > 0 {
			return "", false, fmt.Errorf("the rules are applied, but %d blobs keep their replicas: %s",
				flush.QueuedBlobs, flush.Obstacle)
		}
		progress := fmt.Sprintf("%d blobs are in the coding queue", flush.QueuedBlobs)
		if flush.Obstacle != "" {
			progress += "; " + flush.Obstacle
		}
		return progress, flush.IsDrained || flush.QueuedBlobs == 0, nil
	})
	if err != nil {
		return err
	}
	result, drained, err := client.Query(ctx, indexquery.Query{Coding: &indexquery.CodingQuery{}})
	if err != nil || result.Coding.Counts.Stripes == 0 {
		return err
	}
	readState := func() (indexquery.State, error) {
		_, state, err := client.Query(ctx, indexquery.Query{Settings: true})
		return state, err
	}
	return waitWithProgress(ctx, readState, func(state indexquery.State) (string, bool, error) {
		return "the stripes are written; the replicas are released within an eighth of the grace period",
			state.Generation > drained.Generation, nil
	})
}
