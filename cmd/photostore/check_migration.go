package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"

	"photostore/internal/base/textfile"
	"photostore/internal/ops/migration"
)

type checkMigrationCommand struct {
	Source       string `arg:"" placeholder:"REMOTE:BUCKET[/DIRECTORY]" help:"The old bucket, as rclone names it."`
	Target       string `arg:"" placeholder:"REMOTE:BUCKET[/DIRECTORY]" help:"Its copy."`
	Dir          string `required:"" type:"path" help:"Directory that remembers the equal objects, so that a later run reads only the changed ones."`
	Concurrency  int    `default:"64" help:"Objects that are compared at once."`
	UnlistedKeys string `type:"existingfile" placeholder:"FILE" help:"File with a line for each key that MinIO does not list. Required unless each store is Amazon S3 or photostore."`
	outputFlags
}

func (c *checkMigrationCommand) Run(ctx context.Context) error {
	report, err := c.runCheck(ctx)
	if err != nil {
		return incompleteAuditError{err}
	}
	if c.JSON {
		err = printJSON(report)
	} else {
		fmt.Fprintf(os.Stderr, "%d objects are equal, and %d empty directory objects were not copied.\n",
			report.EqualCount, report.SkippedCount)
	}
	if err == nil && report.DifferentCount > 0 {
		return fmt.Errorf("%d keys differ between %s and %s", report.DifferentCount, c.Source, c.Target)
	}
	if err == nil && report.MayOmitKeys {
		return incompleteAuditError{errors.New("a store is not known to be Amazon S3 or photostore, and " +
			"MinIO does not list a key such as photo/thumbnail while the object " +
			"photo exists; give --unlisted-keys with a file of those keys, which is empty if no key has that form")}
	}
	return err
}

func (c *checkMigrationCommand) runCheck(ctx context.Context) (report migration.Report, err error) {
	if c.Concurrency < 1 {
		return report, fmt.Errorf("--concurrency is %d, expected at least 1", c.Concurrency)
	}
	dump := exec.CommandContext(ctx, "rclone", "config", "dump")
	dump.Stdin, dump.Stderr = os.Stdin, os.Stderr
	var remotes migration.RcloneConfig
	output, err := dump.Output()
	if err == nil {
		err = json.Unmarshal(output, &remotes)
	}
	if err != nil {
		return report, fmt.Errorf("read the remotes with `rclone config dump`: %w", err)
	}
	printProgress := newProgressPrinter()
	options := migration.Options{
		Directory: c.Dir, Concurrency: c.Concurrency,
		OnDifference: func(key, reason string) {
			if !c.JSON {
				fmt.Println(key)
			}
			fmt.Fprintf(os.Stderr, "%q: %s\n", key, reason)
		},
		OnProgress: func(report migration.Report) {
			printProgress("%d objects are equal, and %d keys differ", report.EqualCount, report.DifferentCount)
		},
	}
	if c.UnlistedKeys != "" {
		lines, err := textfile.ReadFile(c.UnlistedKeys)
		if err != nil {
			return report, err
		}
		options.UnlistedKeys = map[string]bool{}
		for key := range strings.SplitSeq(lines, "\n") {
			options.UnlistedKeys[key] = true
		}
		delete(options.UnlistedKeys, "")
	}
	if options.Source, err = migration.OpenRemote(ctx, remotes, c.Source); err != nil {
		return report, err
	}
	if options.Target, err = migration.OpenRemote(ctx, remotes, c.Target); err != nil {
		return report, err
	}
	return migration.Check(ctx, options)
}
