package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
)

type clockCommand struct {
	Set clockSetCommand `cmd:"" help:"Set the cluster time to the present, once this host's clock and the metadata nodes' are right."`
}

type clockSetCommand struct{ adminFlags }

func (c *clockSetCommand) Run(ctx context.Context) error {
	client, err := c.connect()
	if err != nil {
		return err
	}
	defer client.Close()
	// This finds the leader, so that no delay passes between the reading of the clock and its commit.
	if _, err := requestStatus(ctx, client); err != nil {
		return err
	}
	if format := client.GetState().Format; format < model.Format5 {
		return fmt.Errorf("the cluster has format %d, but a cluster time needs format 5; finish the upgrade", format)
	}
	now := time.Now()
	result, err := client.Commit(ctx, indexcmd.Command{SetClock: &indexcmd.SetClock{Time: now.UnixMilli()}})
	if err != nil {
		return err
	}
	former := time.UnixMilli(result.ModifiedAt)
	if c.JSON {
		return printJSON(map[string]time.Time{"time": now.UTC(), "former_time": former.UTC()})
	}
	fmt.Printf("The cluster time is now %s. It was %s.\n", formatTime(now), formatTime(former))
	return nil
}

// clockFlags belong to each command that compares a time from the operator with the cluster time.
type clockFlags struct {
	IgnoreClock bool `help:"Continue although the cluster time differs from this host's clock, or was wrong at the given time."`
}

// checkClock prints the cluster time, and fails if it differs from this host's clock.
func (f clockFlags) checkClock(ctx context.Context, client *metaclient.Client) error {
	sentAt := time.Now()
	status, err := requestStatus(ctx, client)
	if err != nil || status.Clock.Time == 0 {
		return err
	}
	clusterTime := time.UnixMilli(status.Clock.Time)
	fmt.Fprintf(os.Stderr, "The cluster time is %s.\n", formatTime(clusterTime))
	difference := max(time.Until(clusterTime), sentAt.Sub(clusterTime))
	if difference > model.ClockTolerance && !f.IgnoreClock {
		return fmt.Errorf("this host's clock differs from the cluster time by %v, so the given time may select other "+
			"changes than you mean; correct the clocks and see `photostore status`, or give the time by the cluster's "+
			"clock together with --ignore-clock", difference.Round(time.Second))
	}
	return nil
}
