package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"golang.org/x/time/rate"

	"photostore/internal/cluster/keyring"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/gateway/dataclient"
	"photostore/internal/gateway/objects"
	"photostore/internal/ops/salvage"
)

const maxSalvageConcurrency = 64

// searchFlags configure the search for uploads that a restored index lacks.
type searchFlags struct {
	Concurrency int    `default:"16" help:"Number of keys to work on at once, up to 64."`
	WorkDir     string `type:"existingdir" placeholder:"DIRECTORY" help:"Where to sort the blobs that the index lacks. The default is the temporary directory."`
}

func (f *searchFlags) runSalvage(
	ctx context.Context, client *metaclient.Client, writeVersion func(context.Context, salvage.Version) error,
) (*salvage.Report, error) {
	if f.Concurrency < 1 || f.Concurrency > maxSalvageConcurrency {
		return nil, fmt.Errorf("--concurrency is %d, expected 1 to %d", f.Concurrency, maxSalvageConcurrency)
	}
	progressLimiter := rate.NewLimiter(rate.Every(fsckProgressInterval), 1)
	progressLimiter.Allow() // A short run prints no progress.
	return salvage.Run(ctx, client, salvage.Options{
		WriteVersion: writeVersion, Concurrency: f.Concurrency, WorkDirectory: f.WorkDir,
		OnProgress: func(progress salvage.Progress) {
			if progressLimiter.Allow() {
				fmt.Fprintf(os.Stderr, "searched %.0f%% of the disks, handled %d uploads\n",
					100*progress.ScannedShare, progress.UploadCount)
			}
		},
	})
}

type salvageCommand struct {
	adminFlags
	searchFlags
	DryRun bool `help:"Count the uploads and their bytes, and write no object."`
}

func (c *salvageCommand) Run(ctx context.Context) error {
	credentials, err := c.loadCredentials()
	if err != nil {
		return err
	}
	client := metaclient.New(metaclient.Config{
		Addresses: c.Meta, Credentials: credentials, Operator: getOperator(), FollowMap: true,
	})
	defer client.Close()
	if status, err := requestStatus(ctx, client); err != nil {
		return err
	} else if !salvage.IsNeeded(status) {
		return errors.New("salvage works only between `photostore restore` or `photostore init --adopt` and " +
			"`photostore collection on`")
	}
	var writeVersion func(context.Context, salvage.Version) error
	if !c.DryRun {
		writeVersion = newVersionWriter(client)
	}
	report, err := c.runSalvage(ctx, client, writeVersion)
	if err != nil {
		return err
	}
	if c.JSON {
		err = printJSON(report)
	} else {
		printSalvageReport(report)
	}
	if err == nil && !c.DryRun && (report.UnsalvagedCount > 0 || report.MayMissUploads) {
		return errors.New("the salvage is incomplete; remove the causes above, and run it again")
	}
	return err
}

// newVersionWriter stores versions as a gateway does.
func newVersionWriter(client *metaclient.Client) func(context.Context, salvage.Version) error {
	keys := keyring.New(client)
	blobs := dataclient.New(dataclient.Config{Maps: client, Transport: client.GetTransport(), Keys: keys})
	store := objects.NewStore(client, blobs, keys,
		objects.NewMemory(maxSalvageConcurrency*2*model.MaxBlobSize, nil, nil))
	return func(ctx context.Context, version salvage.Version) error {
		_, err := store.Put(ctx, objects.PutRequest{
			Requester: metaclient.NoRequester, Bucket: version.Bucket, Key: version.Key, Attributes: version.Attributes,
			Payload: objects.Payload{
				Reader: version.Content, Size: version.Size, ChecksumAlgorithm: version.ChecksumAlgorithm,
			},
		})
		return err
	}
}

func printSalvageReport(report *salvage.Report) {
	for _, failure := range report.Failures {
		fmt.Println("Not salvaged:", failure)
	}
	for _, name := range slices.Sorted(maps.Keys(report.UnreachableNodes)) {
		fmt.Printf("Node %q was not searched: %s\n", name, report.UnreachableNodes[name])
	}
	fmt.Printf("The disks hold %d objects and %d fragments (%s) that the index lacks.\n",
		report.ObjectCount, report.FragmentCount, formatBytes(report.Bytes))
	fmt.Printf("This run salvaged %d uploads, and %d are not salvaged.\n", report.WrittenCount, report.UnsalvagedCount)
	if len(report.Buckets) > 0 {
		fmt.Printf(
			"Destination buckets: %s. They also get uploads that had failed, or were replaced or deleted later.\n",
			strings.Join(report.Buckets, ", "))
	}
}

// checkNothingToSalvage refuses to call retired nodes safe to switch off while they may hold uploads
// that a restored index lacks. Retirement copies only the blobs that the index has.
func checkNothingToSalvage(ctx context.Context, client *metaclient.Client, ids []model.NodeID) error {
	status, err := requestStatus(ctx, client)
	if err != nil {
		return err
	}
	for _, node := range selectNodes(status, ids) {
		if node.BlobCount > 0 && (status.Settings.NeedsSalvage || node.NeedsSalvage) {
			return fmt.Errorf("%s is retired, but may hold uploads that the restored index lacks; "+
				"keep it running until `photostore salvage` and `photostore collection on` have succeeded", node.Name)
		}
	}
	return nil
}
