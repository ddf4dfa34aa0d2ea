package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"text/tabwriter"
	"time"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/keyring"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/wire"
	"photostore/internal/ops/reencrypt"
)

type dataKeyReencryptCommand struct {
	adminFlags
	DryRun      bool `help:"Count the versions under each data key, and change nothing."`
	Concurrency int  `default:"16" help:"Number of versions to work on at once, up to 64."`
}

func (c *dataKeyReencryptCommand) Run(ctx context.Context) error {
	if err := checkTransferCount(c.Concurrency); err != nil {
		return err
	}
	client, err := c.connectForObjects()
	if err != nil {
		return err
	}
	defer client.Close()
	pendingKey, err := keyring.FindPendingKey(ctx, client)
	if err != nil {
		return err
	}
	printProgress := newProgressPrinter()
	options := reencrypt.Options{Concurrency: c.Concurrency, OnProgress: func(checkedCount, reencryptedCount int64) {
		printProgress("checked %d versions, re-encrypted %d", checkedCount, reencryptedCount)
	}}
	if pendingKey != nil && c.DryRun {
		options.PendingKey = pendingKey.ID
	} else if pendingKey != nil {
		// The operator wants the former keys out of use, as with `data-key rotate --now`.
		fmt.Fprintf(os.Stderr, "No backup holds data key %s yet. It seals from now on, so take one.\n", pendingKey.ID)
		if err := keyring.ActivateKey(ctx, client, *pendingKey); err != nil {
			return err
		}
	}
	if !c.DryRun {
		startedAt := time.Now()
		options.RefuseFormerKeys = func() error { return refuseFormerKeys(ctx, client, startedAt) }
		options.ResealVersion = newObjectStore(client).resealVersion
	}
	report, err := reencrypt.Run(ctx, client, options)
	if err != nil {
		return err
	}
	if c.JSON {
		err = printJSON(report)
	} else {
		err = printReencryptionReport(report)
	}
	if err == nil && !c.DryRun && len(report.Outdated) > 0 {
		return errors.New("some versions are not re-encrypted; remove the causes above, and run the command again")
	}
	return err
}

// refuseFormerKeys keeps a PUT in progress from committing under a former key after the walk has passed its name.
func refuseFormerKeys(ctx context.Context, client *metaclient.Client, startedAt time.Time) error {
	// This only avoids refusals: an idle gateway learns of a rotation with its next heartbeat.
	time.Sleep(2*wire.GatewayHeartbeatInterval - time.Since(startedAt))
	_, err := client.Commit(ctx, indexcmd.Command{UpdateSettings: &indexcmd.UpdateSettings{RefuseFormerKeys: true}})
	return err
}

func printReencryptionReport(report *reencrypt.Report) error {
	for _, failure := range report.Failures {
		fmt.Println("Not re-encrypted:", failure)
	}
	if done := report.Reencrypted; done.VersionCount > 0 {
		fmt.Printf("Re-encrypted %d versions (%s). Next, take a backup.\n\n",
			done.VersionCount, formatBytes(done.Bytes))
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "DATA KEY\tVERSIONS\tSIZE")
	fmt.Fprintf(table, "current\t%d\t%s\n", report.Current.VersionCount, formatBytes(report.Current.Bytes))
	for _, dataKey := range slices.Sorted(maps.Keys(report.Outdated)) {
		amount := report.Outdated[dataKey]
		fmt.Fprintf(table, "%s\t%d\t%s\n", dataKey, amount.VersionCount, formatBytes(amount.Bytes))
	}
	return table.Flush()
}
