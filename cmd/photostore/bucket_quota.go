package main

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/ops/indexread"
)

type bucketQuotaCommand struct {
	adminFlags
	Bucket  string    `arg:"" help:"Name of the bucket."`
	Size    *byteSize `placeholder:"SIZE" help:"Limit on the bytes of all versions and unfinished uploads, such as 2TB. 0 removes it."`
	Objects *int64    `placeholder:"COUNT" help:"Limit on the number of versions and unfinished uploads. 0 removes it."`
}

type quotaReport struct {
	Name  string          `json:"name"`
	Quota model.Footprint `json:"quota"`
	Used  model.Footprint `json:"used"`
}

func (c *bucketQuotaCommand) Run(ctx context.Context) error {
	client, err := c.connect()
	if err != nil {
		return err
	}
	defer client.Close()
	bucket, err := requireBucket(ctx, client, c.Bucket)
	if err != nil {
		return err
	}
	if client.GetState().Format < model.Format6 {
		return errors.New("quotas need format 6; `photostore upgrade` shows what the upgrade waits for")
	}
	if c.Size != nil || c.Objects != nil {
		update := &indexcmd.UpdateBucket{Bucket: bucket.ID, QuotaBytes: (*int64)(c.Size), QuotaObjects: c.Objects}
		if _, err := client.Commit(ctx, indexcmd.Command{UpdateBucket: update}); err != nil {
			return err
		}
		if bucket, err = requireBucket(ctx, client, c.Bucket); err != nil {
			return err
		}
	}
	result, _, err := indexread.RunQuery(ctx, client,
		indexquery.Query{QuotaUsage: &indexcmd.ObjectKey{Bucket: bucket.ID}})
	if err != nil {
		return err
	}
	report := quotaReport{Name: bucket.Name, Quota: bucket.Quota, Used: result.QuotaUsage.Used}
	if c.JSON {
		return printJSON(report)
	}
	fmt.Printf("Used:  %s in %d versions and unfinished uploads\nQuota: %s\n",
		formatBytes(report.Used.Bytes), report.Used.Objects, formatQuota(report.Quota))
	return nil
}

func requireBucket(ctx context.Context, client *metaclient.Client, name string) (*model.Bucket, error) {
	bucket, err := indexread.FindBucket(ctx, client, name)
	if err == nil && (bucket == nil || model.IsInternalBucket(name)) {
		return nil, fmt.Errorf("the bucket %q does not exist", name)
	}
	return bucket, err
}

func formatQuota(quota model.Footprint) string {
	var limits []string
	if quota.Bytes > 0 {
		limits = append(limits, formatBytes(quota.Bytes))
	}
	if quota.Objects > 0 {
		limits = append(limits, fmt.Sprintf("%d objects", quota.Objects))
	}
	return selectText(len(limits) == 0, "none", strings.Join(limits, ", "))
}
