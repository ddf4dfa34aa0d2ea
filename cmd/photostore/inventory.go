package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"text/tabwriter"
	"time"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/gateway/objects"
	"photostore/internal/meta/archive"
	"photostore/internal/meta/index"
	"photostore/internal/ops/indexread"
	"photostore/internal/ops/inventory"
)

// inventoryCacheBytes is small, because a scan reads each block once.
const inventoryCacheBytes = 128 << 20

type inventoryCommand struct {
	List inventoryListCommand `cmd:"" help:"List the inventories, and when each was last written."`
	Run  inventoryRunCommand  `cmd:"" help:"Write the reports now, from a copy of the index."`
}

// inventoryJob is one inventory of a bucket.
type inventoryJob struct {
	bucket *model.Bucket
	*model.Inventory
}

// listInventories lists those of every bucket if bucketName is empty.
func listInventories(ctx context.Context, client *metaclient.Client, bucketName string) ([]inventoryJob, error) {
	result, _, err := indexread.RunQuery(ctx, client, indexquery.Query{ListBuckets: true})
	if err == nil && bucketName != "" {
		_, err = requireBucket(ctx, client, bucketName)
	}
	var jobs []inventoryJob
	for _, bucket := range result.Buckets {
		for _, configuration := range bucket.Inventories {
			if bucketName == "" || bucket.Name == bucketName {
				jobs = append(jobs, inventoryJob{&bucket, &configuration})
			}
		}
	}
	return jobs, err
}

type inventoryListCommand struct{ adminFlags }

type inventorySummary struct {
	Bucket      string    `json:"bucket"`
	ID          string    `json:"id"`
	Format      string    `json:"format"`
	Destination string    `json:"destination"`
	ReportedAt  time.Time `json:"reported_at,omitzero"`
	// DueAt is zero if the inventory is disabled.
	DueAt time.Time `json:"due_at,omitzero"`
}

func (c *inventoryListCommand) Run(ctx context.Context) error {
	client, err := c.connect()
	if err != nil {
		return err
	}
	defer client.Close()
	jobs, err := listInventories(ctx, client, "")
	if err != nil {
		return err
	}
	summaries := []inventorySummary{}
	for _, job := range jobs {
		summary := inventorySummary{
			Bucket: job.bucket.Name, ID: job.ID, Format: job.Destination.GetFormatName(),
			Destination: formatObjectName(job.Destination.BucketName, job.GetKeyPrefix(job.bucket.Name)),
		}
		if job.ReportedAt != 0 {
			summary.ReportedAt = time.UnixMilli(job.ReportedAt).UTC()
		}
		if job.IsEnabled {
			summary.DueAt = job.GetDueTime().UTC()
		}
		summaries = append(summaries, summary)
	}
	if c.JSON {
		return printJSON(summaries)
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "BUCKET\tID\tFORMAT\tLAST REPORT\tDUE\tDESTINATION")
	for _, summary := range summaries {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\n", summary.Bucket, summary.ID, summary.Format,
			selectText(summary.ReportedAt.IsZero(), "none", formatTime(summary.ReportedAt)),
			selectText(summary.DueAt.IsZero(), "disabled", formatTime(summary.DueAt)), summary.Destination)
	}
	return table.Flush()
}

type inventoryRunCommand struct {
	adminFlags
	Bucket      string `arg:"" optional:"" help:"Write only the reports of this bucket."`
	ID          string `arg:"" optional:"" help:"Write only this inventory, even if it is disabled."`
	Due         bool   `help:"Write only the reports that their schedule asks for, and succeed if there is none."`
	From        string `type:"existingdir" placeholder:"BACKUP" help:"Read this backup or archive, and download nothing from the metadata nodes."`
	RecoveryKey string `type:"existingfile" placeholder:"FILE" help:"The key from photostore recovery-key, for an encrypted backup."`
}

func (c *inventoryRunCommand) Run(ctx context.Context) error {
	client, err := c.connectForObjects()
	if err != nil {
		return err
	}
	defer client.Close()
	jobs, err := c.selectJobs(ctx, client)
	if err != nil {
		return err
	}
	reports, store := []*inventory.Report{}, newObjectStore(client)
	if len(jobs) > 0 {
		err = c.useIndexCopy(ctx, client, func(copied *index.Index) (failures error) {
			for _, job := range jobs {
				report, err := job.writeReport(ctx, client, store, copied)
				if err != nil {
					failures = errors.Join(failures, fmt.Errorf("inventory %s of %s: %w", job.ID, job.bucket.Name, err))
				} else if reports = append(reports, report); !c.JSON {
					fmt.Printf("Wrote %d rows as of %s (log entry %d) in %d files (%s): %q\n", report.RowCount,
						formatTime(report.Time), report.LogIndex, report.FileCount, formatBytes(report.Bytes),
						report.Manifest)
				}
			}
			return failures
		})
	}
	if c.JSON {
		return errors.Join(err, printJSON(reports))
	}
	return err
}

func (c *inventoryRunCommand) selectJobs(ctx context.Context, client *metaclient.Client) ([]inventoryJob, error) {
	jobs, err := listInventories(ctx, client, c.Bucket)
	if err != nil {
		return nil, err
	}
	result, state, err := indexread.RunQuery(ctx, client, indexquery.Query{Clock: true})
	if err != nil {
		return nil, err
	}
	jobs = slices.DeleteFunc(jobs, func(job inventoryJob) bool {
		isSelected := job.ID == c.ID || (c.ID == "" && job.IsEnabled)
		return !isSelected || (c.Due && job.GetDueTime().UnixMilli() > result.Clock.Time)
	})
	switch {
	case len(jobs) == 0 && !c.Due:
		return nil, errors.New("no enabled inventory matches; `photostore inventory list` shows them, " +
			"and `aws s3api put-bucket-inventory-configuration` adds one")
	case len(jobs) > 0 && state.IsClosed:
		return nil, errors.New("the index was restored, and may be incomplete until `photostore open`")
	}
	return jobs, nil
}

// useIndexCopy passes a temporary copy of the index to use.
func (c *inventoryRunCommand) useIndexCopy(
	ctx context.Context, client *metaclient.Client, use func(*index.Index) error,
) error {
	recoveryKey, _, err := readKeyFile(c.RecoveryKey, archive.ParseRecoveryKey)
	if err != nil {
		return err
	}
	config, state := index.Config{CacheBytes: inventoryCacheBytes}, client.GetState()
	if c.From != "" {
		source := archive.Source{Directory: c.From, RecoveryKey: recoveryKey, OnProgress: func(uint64, uint64) {}}
		return source.UseIndex(ctx, config, use)
	}
	// The leader has the least capacity to spare.
	followers := slices.DeleteFunc(slices.Clone(state.Members),
		func(address string) bool { return address == state.Leader })
	if len(followers) < len(state.Members) {
		followers = append(followers, state.Leader)
	}
	writer := archive.BackupWriter{Transport: client.GetTransport(), Operator: getOperator()}
	return writer.UseCurrentIndex(ctx, followers, config, use)
}

func (j inventoryJob) writeReport(
	ctx context.Context, client *metaclient.Client, store *objectStore, copied *index.Index,
) (*inventory.Report, error) {
	state := copied.GetState()
	if live := client.GetState(); state.Cluster != live.Cluster || state.Lineage != live.Lineage {
		return nil, errors.New("the backup is of another cluster, or precedes a restore with --accept-loss")
	}
	destination, err := indexread.FindBucket(ctx, client, j.Destination.BucketName)
	if err != nil {
		return nil, err
	}
	if destination == nil || destination.ID != j.Destination.BucketID {
		return nil, fmt.Errorf("the destination bucket %q has been deleted; put the configuration again",
			j.Destination.BucketName)
	}
	snapshot := inventory.Snapshot{
		LogIndex: state.Index, Time: time.UnixMilli(copied.GetClock().Time), IDKey: state.IDKey,
		ScanVersions: copied.ScanVersions,
	}
	report, err := inventory.WriteReport(ctx, snapshot, j.bucket, j.Inventory,
		func(ctx context.Context, key string, headers []model.Pair, content []byte) error {
			_, err := store.writers.Put(ctx, objects.PutRequest{
				Requester: metaclient.NoRequester, Bucket: destination, Key: key,
				Attributes: model.Attributes{Headers: headers},
				Payload:    objects.Payload{Reader: bytes.NewReader(content), Size: int64(len(content))},
			})
			return err
		})
	if err != nil {
		return nil, err
	}
	record := &indexcmd.RecordInventory{Bucket: j.bucket.ID, ID: j.ID, ReportedAt: snapshot.Time.UnixMilli()}
	_, err = client.Commit(ctx, indexcmd.Command{RecordInventory: record})
	return report, err
}
