package main

import (
	"context"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"

	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/gateway/s3/policy"
	"photostore/internal/ops/salvage"
)

// outcomeDescriptions completes the sentence "N uploads ...", in the order of the report.
var outcomeDescriptions = []struct {
	outcome salvage.Outcome
	text    string
}{
	{salvage.OutcomeCopied, "return to their buckets"},
	{salvage.OutcomeCopiedPrivate, "return without their public ACL, because they may have been taken down"},
	{salvage.OutcomePublic, "stay, because a bucket policy would publish them and they may have been taken down"},
	{salvage.OutcomeAbsent, "stay, because clients may have deleted them since the restore (see --absent-keys)"},
	{salvage.OutcomeOlder, "stay, because they may have failed or been replaced before the backup"},
	{salvage.OutcomePrecondition, "stay, because their If-Match or If-None-Match was refused or may have been"},
	{salvage.OutcomeFailed, "stay, because their clients got an error"},
	{salvage.OutcomeIncomplete, "stay, because so few disks hold them that they may have failed or been deleted"},
	{salvage.OutcomeChanged, "stay, because their keys have been written since the restore"},
}

var ambiguityDescriptions = map[salvage.Ambiguity]string{
	salvage.AmbiguityConcurrent: "the disks do not record the order of overlapping uploads",
	salvage.AmbiguityUnverified: "the disks do not record whether the last upload was refused",
}

type copyBackCommand struct {
	adminFlags
	DryRun     bool   `help:"Change nothing. Print each upload's outcome, a tab and BUCKET/KEY."`
	Keys       string `type:"existingfile" placeholder:"FILE" help:"Lines of BUCKET/KEY that your application still has. Their uploads return with their original ACL, but replace no version that may be newer."`
	AbsentKeys bool   `help:"In an open cluster, also copy back the keys that a bucket lacks, although clients may have deleted them since the restore."`
}

func (c *copyBackCommand) Run(ctx context.Context) error {
	options := salvage.CopyBackOptions{IsDryRun: c.DryRun, IncludesAbsentKeys: c.AbsentKeys}
	if c.Keys != "" {
		text, err := os.ReadFile(c.Keys)
		if err == nil {
			options.ConfirmedKeys, err = parseObjectNames(string(text))
		}
		if err != nil {
			return fmt.Errorf("read --keys: %w", err)
		}
	}
	client, err := c.connect()
	if err != nil {
		return err
	}
	defer client.Close()
	listing, summaryOutput := io.Discard, os.Stdout
	if c.DryRun && !c.JSON {
		listing, summaryOutput = os.Stdout, os.Stderr
	}
	report, err := runCopyBack(ctx, client, options, listing)
	if err != nil {
		return err
	}
	if c.JSON {
		return printJSON(report)
	}
	writeCopyBackReport(summaryOutput, report)
	return nil
}

// runCopyBack writes the outcome and the name of each upload to listing.
func runCopyBack(
	ctx context.Context, client *metaclient.Client, options salvage.CopyBackOptions, listing io.Writer,
) (*salvage.CopyBackReport, error) {
	minFormat := model.NewestFormat
	if options.IsDryRun {
		minFormat = model.Format3
	}
	if err := waitForFormat(ctx, client, minFormat); err != nil {
		return nil, err
	}
	options.IsPublicByPolicy = isPublicByPolicy
	printProgress, uploadCount := newProgressPrinter(), 0
	options.OnUpload = func(name salvage.ObjectName, outcome salvage.Outcome) error {
		uploadCount++
		printProgress("compared %d salvaged uploads with their buckets", uploadCount)
		_, err := fmt.Fprintf(listing, "%s\t%s\n", outcome, formatObjectName(name.Bucket, name.Key))
		return err
	}
	options.OnAmbiguity = func(name salvage.ObjectName, ambiguity salvage.Ambiguity) error {
		output := listing
		if !options.IsDryRun {
			output = io.MultiWriter(listing, os.Stderr) // No later run can name the key.
		}
		_, err := fmt.Fprintf(output, "%s\t%s\n", ambiguity, formatObjectName(name.Bucket, name.Key))
		return err
	}
	return salvage.CopyBack(ctx, client, options)
}

// isPublicByPolicy ignores the public access block, which may be lifted later.
func isPublicByPolicy(bucket *model.Bucket, key string) bool {
	// A stored policy is valid, and a missing one grants nothing.
	parsed, _ := policy.Parse(bucket.Documents[model.DocumentPolicy], bucket.Name)
	return parsed.Allows(policy.Access{Action: policy.GetObject, Bucket: bucket.Name, Key: key}) ||
		parsed.Allows(policy.Access{Action: policy.GetObjectVersion, Bucket: bucket.Name, Key: key})
}

func writeCopyBackReport(output io.Writer, report *salvage.CopyBackReport) {
	needsReview := false
	for _, entry := range outcomeDescriptions {
		if count := report.UploadCounts[entry.outcome]; count > 0 || entry.outcome == salvage.OutcomeCopied {
			fmt.Fprintf(output, "%d salvaged uploads %s.\n", count, entry.text)
			needsReview = entry.outcome != salvage.OutcomeCopied
		}
	}
	for _, ambiguity := range slices.Sorted(maps.Keys(report.AmbiguousKeyCounts)) {
		fmt.Fprintf(output, "%d keys, listed as `%s`, may get the wrong current version: %s.\n"+
			"Check them. The alternative is the previous version, or is kept in replaced-BUCKET.\n",
			report.AmbiguousKeyCounts[ambiguity], ambiguity, ambiguityDescriptions[ambiguity])
	}
	if report.PublishedCount > 0 {
		fmt.Fprintf(output, "%d objects get their public ACL back.\n", report.PublishedCount)
	}
	if len(report.CreatedBuckets) > 0 {
		fmt.Fprintf(output, "The index lacked the buckets %s. They are private and versioned; apply their settings.\n",
			strings.Join(report.CreatedBuckets, ", "))
	}
	if needsReview {
		fmt.Fprintln(output, "`photostore copy-back --dry-run` lists the uploads that stay. Pass the keys that your\n"+
			"application still has to `photostore copy-back --keys FILE`, which also restores their ACLs.")
	}
}

// formatObjectName returns BUCKET/KEY, as a quoted Go string if it has unprintable characters or quotes.
func formatObjectName(bucket, key string) string {
	name := bucket + "/" + key
	if quoted := strconv.Quote(name); quoted != `"`+name+`"` {
		return quoted
	}
	return name
}

// parseObjectNames reads one result of formatObjectName from each line that is not empty.
func parseObjectNames(text string) (map[salvage.ObjectName]bool, error) {
	names := map[salvage.ObjectName]bool{}
	for index, line := range strings.Split(strings.TrimPrefix(text, "\ufeff"), "\n") {
		name, err := strings.TrimSuffix(line, "\r"), error(nil)
		if name == "" {
			continue
		}
		if strings.HasPrefix(name, `"`) {
			name, err = strconv.Unquote(name)
		}
		bucket, key := splitBucketAndPrefix(name)
		if err != nil || bucket == "" || key == "" {
			return nil, fmt.Errorf("line %d is %.100q, expected BUCKET/KEY", index+1, line)
		}
		names[salvage.ObjectName{Bucket: bucket, Key: key}] = true
	}
	return names, nil
}
