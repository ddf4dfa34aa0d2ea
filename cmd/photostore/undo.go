package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"photostore/internal/ops/undo"
)

type undoCommand struct {
	adminFlags
	clockFlags
	Target      keySelection `arg:"" placeholder:"BUCKET[/PREFIX]" help:"A bucket with versioning, and optionally a key prefix."`
	To          pastTime     `required:"" placeholder:"TIME" help:"The time whose state returns, such as 2027-01-08T14:05:00Z, or a duration before now, such as 90m."`
	DeletesOnly bool         `help:"Bring back what was deleted after that time, and keep later uploads and overwrites."`
	DryRun      bool         `help:"Change nothing. Print each key's action, a tab and BUCKET/KEY."`

	AssumeNoLostChanges bool `help:"Accept a time whose changes a restore has lost. The undo then returns to the state of the backup."`
}

// skippedKeysHint follows the summary of an undo that has skipped keys.
const skippedKeysHint = "For a day, every undo to this time skips those keys. " +
	"If their changes were part of the mistake, give a time that differs by a millisecond."

func (c *undoCommand) Run(ctx context.Context) error {
	client, err := c.connect()
	if err != nil {
		return err
	}
	defer client.Close()
	if err := c.checkClock(ctx, client); err != nil {
		return err
	}
	bucket, prefix := c.Target.bucket, c.Target.prefix
	listing, printProgress := bufio.NewWriter(os.Stdout), newProgressPrinter()
	printKey := func(label, key string) {
		if !c.JSON {
			fmt.Fprintf(listing, "%s\t%s\n", label, formatObjectName(bucket, key))
		}
	}
	report, err := undo.Run(ctx, client, undo.Options{
		Bucket: bucket, Prefix: prefix, Time: c.To.Time, UndoesOnlyDeletes: c.DeletesOnly, IsDryRun: c.DryRun,
		AssumesNoLostChanges: c.AssumeNoLostChanges, IgnoresClock: c.IgnoreClock,
		RefusesListedTime: !c.DeletesOnly, // That keeps every later upload.
		OnKey: func(key string, action undo.Action) {
			if c.DryRun || action == undo.ActionSkip || action == undo.ActionUnknown || action == undo.ActionLost {
				printKey(string(action), key)
			}
		},
		OnPrivateKey:        func(key string) { printKey("private", key) },
		OnUnknownAttributes: func(key string) { printKey("unknown-attributes", key) },
		OnProgress:          func(report *undo.Report) { printProgress("%s", formatUndoCounts(report)) },
	})
	if err != nil && report != nil && !c.DryRun {
		err = fmt.Errorf("%w; to continue, run the undo again with --to %s", err, c.To.UTC().Format(time.RFC3339Nano))
	}
	if err := errors.Join(err, listing.Flush()); err != nil {
		return err
	}
	switch {
	case c.JSON:
		err = printJSON(report)
	case c.DryRun:
		fmt.Fprintf(os.Stderr, "Dry run for %s: %s.\n", formatTime(c.To.Time), formatUndoCounts(report))
	default:
		fmt.Printf("%s %s: %s.\n", selectText(report.IsComplete(), "Returned to", "Returned only in part to"),
			formatTime(c.To.Time), formatUndoCounts(report))
		if report.ActionCounts[undo.ActionSkip] > 0 {
			fmt.Println(skippedKeysHint)
		}
		if !report.ReversalTime.IsZero() {
			fmt.Printf("The undo has destroyed no version. An undo with --to %s reverses it.\n",
				report.ReversalTime.Format(time.RFC3339Nano))
		}
	}
	if err == nil && !report.IsComplete() {
		return errors.New("some keys cannot get their state of that time back from this cluster")
	}
	return err
}

func formatUndoCounts(report *undo.Report) string {
	counts := report.ActionCounts
	text := fmt.Sprintf("%d keys, of which %d undeleted, %d reverted, %d hidden by a delete marker, "+
		"and %d skipped because clients changed them meanwhile", report.KeyCount,
		counts[undo.ActionUndelete], counts[undo.ActionRevert], counts[undo.ActionHide], counts[undo.ActionSkip])
	if count := counts[undo.ActionUnknown]; count > 0 {
		text += fmt.Sprintf("; %d unchanged, because the index no longer shows their state of that time", count)
	}
	if count := counts[undo.ActionLost]; count > 0 {
		text += fmt.Sprintf("; %d lost, because the version has expired or was deleted by its ID", count)
	}
	if report.HasUnnamedLosses {
		text += "; an unknown number of further keys may be lost, because versions were destroyed after that time " +
			"and the index no longer has their names"
	}
	if count := report.UnknownAttributesCount; count > 0 {
		text += fmt.Sprintf("; %d returned as private with their last tags, "+
			"because the former tags and ACL are unknown", count)
	}
	if report.PrivateCount > 0 {
		text += fmt.Sprintf("; %d made private, because the bucket refuses public ACLs", report.PrivateCount)
	}
	return text
}
