package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/metaclient"
)

// errPendingChange reports a commit that is not acknowledged, because the recovery log lacks it.
var errPendingChange = errors.New("the change is pending: the metadata group has it, and the data nodes receive it " +
	"first when they return; until then a restore of the index loses it, so repeat the command once they run")

// warnOfPendingCommit suits a command whose loss erases nothing and admits nobody.
func warnOfPendingCommit(client *metaclient.Client) {
	if client.HasPendingCommit() {
		fmt.Fprintln(os.Stderr, "warning:", errPendingChange)
	}
}

// waitUntilStored returns errPendingChange unless the recovery log stores an empty update, and so every earlier entry.
// A commit can be pending merely because the disks are slow.
func (c *adminFlags) waitUntilStored(ctx context.Context) error {
	client, err := c.connect()
	if err == nil {
		defer client.Close()
		_, err = client.Commit(ctx, indexcmd.Command{UpdateSettings: &indexcmd.UpdateSettings{}})
	}
	if err != nil {
		return fmt.Errorf("%w: %w", errPendingChange, err)
	}
	return nil
}

// updateSettings commits the update, unless it is nil, and prints the resulting settings.
func (c *adminFlags) updateSettings(ctx context.Context, update *indexcmd.UpdateSettings) error {
	client, err := c.connect()
	if err != nil {
		return err
	}
	defer client.Close()
	if update != nil {
		// An operator who has stopped the data nodes to end their work must be able to change it before they start.
		if update.RepairDelay == nil && update.GCGrace == nil {
			client.AcceptPendingCommits()
		}
		if _, err := client.Commit(ctx, indexcmd.Command{UpdateSettings: update}); err != nil {
			return err
		}
	}
	if client.HasPendingCommit() {
		if update.CollectionEnabled == nil || *update.CollectionEnabled {
			warnOfPendingCommit(client)
			return nil
		} else if err := c.waitUntilStored(ctx); err != nil {
			return err
		}
	}
	status, err := requestStatus(ctx, client)
	if err != nil {
		return err
	}
	settings := status.Settings
	if c.JSON {
		return printJSON(settings)
	}
	fmt.Printf(
		"Background work: %s, %s\n",
		selectText(settings.BackgroundPaused, "paused", "running"),
		selectText(settings.BackgroundBytesPerSecond == 0, "no cap",
			"at most "+formatBytes(settings.BackgroundBytesPerSecond)+"/s per data node"),
	)
	fmt.Printf("Repair delay:    %s\n", time.Duration(settings.RepairDelaySeconds*float64(time.Second)))
	fmt.Printf("Collection:      %s, after %s\n",
		selectText(settings.CollectionEnabled, "on",
			"off"), time.Duration(settings.GCGraceSeconds*float64(time.Second)))
	return nil
}

type backgroundCommand struct {
	Show        backgroundShowCommand   `cmd:"" default:"withargs" help:"Show the settings."`
	Cap         backgroundCapCommand    `cmd:"" help:"Limit each data node's background traffic."`
	Pause       backgroundPauseCommand  `cmd:"" help:"Pause background work."`
	Resume      backgroundResumeCommand `cmd:"" help:"Resume background work."`
	RepairDelay repairDelayCommand      `cmd:"" help:"Set how long a data node stays down before it is replaced."`
	GCGrace     gcGraceCommand          `cmd:"" name:"gc-grace" help:"Set how long deleted and abandoned bytes are kept."`
}

type backgroundShowCommand struct{ adminFlags }

func (c *backgroundShowCommand) Run(ctx context.Context) error { return c.updateSettings(ctx, nil) }

type backgroundCapCommand struct {
	adminFlags
	Rate string `arg:"" help:"Bytes per second, such as 50MiB. 0 removes the cap."`
}

func (c *backgroundCapCommand) Run(ctx context.Context) error {
	var rate byteSize
	if rate.UnmarshalText([]byte(c.Rate)) != nil {
		return fmt.Errorf("rate %q is not a number of bytes per second, such as 50MiB", c.Rate)
	}
	return c.updateSettings(ctx, &indexcmd.UpdateSettings{BackgroundBytesPerSecond: new(int64(rate))})
}

type backgroundPauseCommand struct{ adminFlags }

func (c *backgroundPauseCommand) Run(ctx context.Context) error {
	return c.updateSettings(ctx, &indexcmd.UpdateSettings{BackgroundPaused: new(true)})
}

type backgroundResumeCommand struct{ adminFlags }

func (c *backgroundResumeCommand) Run(ctx context.Context) error {
	return c.updateSettings(ctx, &indexcmd.UpdateSettings{BackgroundPaused: new(false)})
}

type repairDelayCommand struct {
	adminFlags
	Delay time.Duration `arg:"" help:"A duration, such as 10m or 2h."`
}

func (c *repairDelayCommand) Run(ctx context.Context) error {
	return c.updateSettings(ctx, &indexcmd.UpdateSettings{RepairDelay: &c.Delay})
}

type gcGraceCommand struct {
	adminFlags
	Grace time.Duration `arg:"" help:"A duration, such as 15m or 2h. It also bounds how long a write may take to commit."`
}

func (c *gcGraceCommand) Run(ctx context.Context) error {
	return c.updateSettings(ctx, &indexcmd.UpdateSettings{GCGrace: &c.Grace})
}
