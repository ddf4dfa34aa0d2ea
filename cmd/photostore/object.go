package main

import (
	"context"
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"text/tabwriter"
	"time"

	"photostore/internal/ops/fsck"
)

type objectCommand struct {
	Locate   objectLocateCommand   `cmd:"" help:"Show which data nodes hold an object, and whether the copies are intact."`
	DropLost objectDropLostCommand `cmd:"" help:"Remove the versions whose bytes are on no disk."`
}

type objectLocateCommand struct {
	adminFlags
	Bucket    string `arg:"" help:"Name of the bucket."`
	Key       string `arg:"" help:"Key of the object."`
	VersionID string `placeholder:"ID" help:"Locate this version instead of the current one."`
	Deep      bool   `help:"Verify every byte even of an object larger than 64 MiB."`
}

func (c *objectLocateCommand) Run(ctx context.Context) error {
	client, err := c.connect()
	if err != nil {
		return err
	}
	defer client.Close()
	location, err := fsck.LocateObject(ctx, client, c.Bucket, c.Key, c.VersionID, c.Deep)
	if err != nil {
		return err
	}
	if c.JSON {
		return printJSON(location)
	}
	fmt.Printf("%q in %s: %s, ETag %s, written %s\n", location.Key, location.Bucket, formatBytes(location.Size),
		location.ETag, location.ModifiedAt.Format(time.RFC3339))
	if len(location.Blobs) == 0 {
		fmt.Println("It is empty, so only the index holds it.")
		return nil
	}
	required := selectText(client.GetTransport().IsReadOnly(), "--deep and the cluster secret", "--deep")
	fmt.Printf("%s; %s\n", describeIntactCopies(location),
		selectText(location.IsVerified, "every byte was verified", "give "+required+" to verify every byte"))
	for _, name := range slices.Sorted(maps.Keys(location.UnknownCopyNodes)) {
		fmt.Printf("The copy on %s could not be checked, and may be intact: %s\n",
			name, location.UnknownCopyNodes[name])
	}
	fmt.Println()
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "BLOB\tPARTITION\tNODE\tZONE\tRACK\tHOST\tCOPY")
	for _, blob := range location.Blobs {
		for _, stored := range blob.Copies {
			fmt.Fprintf(table, "%s\t%d\t%s\t%s\t%s\t%s\t%s%s\n", blob.ID, stored.Partition, stored.Node,
				formatLabel(stored.Zone), formatLabel(stored.Rack), formatLabel(stored.Host), stored.State,
				selectText(blob.Stripe == nil, "", " ("+stored.Content+" fragment)"))
		}
	}
	return table.Flush()
}

func describeIntactCopies(location *fsck.Location) string {
	if stripe := location.WeakestStripe; stripe != nil {
		return fmt.Sprintf("It is erasure-coded with %s: %d of %d fragments are intact, and any %d suffice",
			stripe.Code, stripe.IntactFragmentCount, stripe.FragmentCount, stripe.RequiredFragmentCount)
	}
	return fmt.Sprintf("%d of %d copies are intact", location.IntactCopyCount, location.ReplicaCount)
}

// formatObjectName returns BUCKET/KEY, as a quoted Go string if it has unprintable characters or quotes.
func formatObjectName(bucket, key string) string {
	name := bucket + "/" + key
	if quoted := strconv.Quote(name); quoted != `"`+name+`"` {
		return quoted
	}
	return name
}
