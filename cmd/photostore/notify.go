package main

import (
	"context"
	"fmt"
	"math"
	"os"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize/english"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/cluster/wire"
)

type notifyCommand struct {
	Add       notifyAddCommand       `cmd:"" help:"Create a destination, and print its ARN and its signing secret."`
	List      notifyListCommand      `cmd:"" help:"List the destinations and their backlogs."`
	Remove    notifyRemoveCommand    `cmd:"" help:"Remove a destination."`
	Discard   notifyDiscardCommand   `cmd:"" help:"Give up the oldest undelivered events of a destination."`
	ClearLoss notifyClearLossCommand `cmd:"" help:"End the alert that a destination has lost events."`
}

// destinationFlags belong to the commands that change one destination.
type destinationFlags struct {
	Name string `arg:"" help:"Name of the destination."`
	adminFlags
}

func (f *destinationFlags) commitUpdate(ctx context.Context, update indexcmd.UpdateDestination) error {
	client, err := f.connect()
	if err != nil {
		return err
	}
	defer client.Close()
	state, err := client.RefreshState(ctx)
	if err != nil {
		return err
	}
	if state.Format < model.Format6 {
		return fmt.Errorf("the cluster has format %d, and events need format %d; finish the upgrade first",
			state.Format, model.Format6)
	}
	update.Name = f.Name
	_, err = client.Commit(ctx, indexcmd.Command{UpdateDestination: &update})
	return err
}

// runUpdate prints message, which has a formatting verb for the name.
func (f *destinationFlags) runUpdate(ctx context.Context, update indexcmd.UpdateDestination, message string) error {
	if err := f.commitUpdate(ctx, update); err != nil {
		return err
	}
	if f.JSON {
		return printJSON(map[string]string{"name": f.Name})
	}
	fmt.Printf(message+"\n", f.Name)
	return nil
}

type notifyRemoveCommand struct {
	destinationFlags
	Force bool `help:"Discard its backlog, and leave the buckets' rules that name it without effect."`
}

func (c *notifyRemoveCommand) Run(ctx context.Context) error {
	return c.runUpdate(ctx, indexcmd.UpdateDestination{Remove: true, IsForced: c.Force}, "Removed the destination %s.")
}

type notifyDiscardCommand struct {
	destinationFlags
	Count uint64 `xor:"amount" required:"" help:"Number of events."`
	All   bool   `xor:"amount" required:"" help:"Discard the whole backlog."`
}

func (c *notifyDiscardCommand) Run(ctx context.Context) error {
	if c.All {
		c.Count = math.MaxUint64
	} else if c.Count == 0 {
		return fmt.Errorf("--count is %d, expected at least 1", c.Count)
	}
	return c.runUpdate(ctx, indexcmd.UpdateDestination{DiscardCount: c.Count},
		"Done. If %s had a backlog, its receiver gets a notice of the loss.")
}

type notifyClearLossCommand struct{ destinationFlags }

func (c *notifyClearLossCommand) Run(ctx context.Context) error {
	return c.runUpdate(ctx, indexcmd.UpdateDestination{ClearLoss: true}, "Cleared the loss of %s.")
}

type notifyListCommand struct{ adminFlags }

func (c *notifyListCommand) Run(ctx context.Context) error {
	client, err := c.connect()
	if err != nil {
		return err
	}
	defer client.Close()
	status, err := metaclient.CallLeader(ctx, client, wire.MethodGetStatus, &rpc.Empty{})
	if err != nil {
		return err
	}
	if c.JSON {
		return printJSON(append([]statusapi.EventDestination{}, status.EventDestinations...))
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NAME\tARN\tTARGET\tSTATE")
	for _, destination := range status.EventDestinations {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n",
			destination.Name, destination.ARN, destination.Target, formatDeliveryState(destination))
	}
	return table.Flush()
}

func formatDeliveryState(destination statusapi.EventDestination) string {
	text := "no backlog"
	if destination.Backlog > 0 {
		text = fmt.Sprintf("%s in the backlog, %s behind", english.Plural(int(destination.Backlog), "event", ""),
			time.Duration(destination.LagSeconds)*time.Second)
	}
	if destination.Loss != nil {
		text += ", EVENTS LOST"
	}
	if destination.LastError != "" {
		text += fmt.Sprintf(", failing: %q", destination.LastError)
	}
	return text
}
