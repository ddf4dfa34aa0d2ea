package main

import (
	"context"
	"fmt"
	"os"
	"text/tabwriter"

	"photostore/internal/cluster/indexquery"
)

type bucketCommand struct {
	List  bucketListCommand  `cmd:"" help:"List the buckets, with their exact object and byte counts."`
	Quota bucketQuotaCommand `cmd:"" help:"Show or set the limits on the size of a bucket."`
}

type bucketListCommand struct{ adminFlags }

func (c *bucketListCommand) Run(ctx context.Context) error {
	client, err := c.connect()
	if err != nil {
		return err
	}
	defer client.Close()
	usage, err := client.ReadBucketUsage(ctx)
	if err != nil {
		return fmt.Errorf("read the usage of the buckets: %w", err)
	}
	if c.JSON {
		return printJSON(append([]indexquery.BucketUsage{}, usage...))
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NAME\tOBJECTS\tSIZE\tOLD VERSIONS\tOLD SIZE\tDELETE MARKERS\tUPLOADS\tUPLOAD SIZE\tQUOTA")
	for _, bucket := range usage {
		fmt.Fprintf(table, "%s\t%d\t%s\t%d\t%s\t%d\t%d\t%s\t%s\n",
			bucket.Name, bucket.Objects, formatBytes(bucket.Bytes),
			bucket.NoncurrentVersions, formatBytes(bucket.NoncurrentBytes), bucket.DeleteMarkers,
			bucket.Uploads, formatBytes(bucket.UploadBytes), formatQuota(bucket.Quota))
	}
	return table.Flush()
}
