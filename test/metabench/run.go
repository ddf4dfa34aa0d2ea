package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
)

type runCommand struct {
	datasetFlags
	Meta              []string      `required:"" env:"PHOTOSTORE_META" help:"Addresses of the metadata nodes."`
	SecretFile        string        `required:"" env:"PHOTOSTORE_SECRET_FILE" help:"File that holds the cluster secret."`
	AccessKey         string        `required:"" env:"AWS_ACCESS_KEY_ID" help:"ID of the access key that the commands name."`
	Commits           int           `default:"40000" help:"Commits a second. -1 finds the ceiling in a closed loop."`
	Lookups           int           `default:"300000" help:"Linearizable lookups a second. -1 finds the ceiling in a closed loop."`
	Lists             int           `help:"LIST pages of 1,000 keys a second."`
	UniformPercent    int           `default:"30" help:"Share of the lookups whose key is drawn uniformly. The others follow Zipf's law."`
	ReadIndex         bool          `help:"Send lookups through ReadIndex to the fastest member, instead of spreading quorum reads by key."`
	Warmup            time.Duration `default:"5s" help:"Time before the measurement."`
	Duration          time.Duration `default:"20s" help:"Time of the measurement."`
	Intervals         int           `default:"1" help:"Measurements of --duration each, without a pause between them."`
	Clients           int           `default:"4" help:"Metadata clients, each like one gateway."`
	CommitGroup       int           `default:"16" help:"Commits that arrive at a client together."`
	LookupConcurrency int           `default:"4096" help:"Lookups in progress at most."`
	Concurrency       int           `default:"256" help:"Groups of commits, and LIST pages, in progress at most."`
	ExpiryDays        int           `help:"Set a lifecycle rule that expires photos of this age. The loaded ones date from June 2025 to June 2026, and a lookup of an expired one fails."`
	BulkDeletes       int           `help:"Then delete this many adjacent keys as DeleteObjects does, list their range, and measure again."`
	DeleteClients     int           `default:"1" help:"Concurrent requests of --bulk-deletes, with 1,000 keys each."`
	Evict             []string      `type:"existingdir" help:"The --dir of each metadata node whose tables are dropped from the page cache every second, as if the index were far larger than the memory."`
	Then              []string      `arg:"" optional:"" help:"A program and its arguments, such as photostore member add. The load is measured again while it runs."`
}

func (c *runCommand) Run(ctx context.Context) error {
	evictTables(c.Evict)
	credentials, err := rpc.LoadCredentials(c.SecretFile)
	if err != nil {
		return err
	}
	registry := prometheus.NewRegistry()
	clients := make([]*metaclient.Client, c.Clients)
	for i := range clients {
		clients[i] = metaclient.New(metaclient.Config{
			Addresses: c.Meta, Credentials: credentials, FollowMap: !c.ReadIndex,
			Metrics: prometheus.WrapRegistererWith(prometheus.Labels{"client": fmt.Sprint(i)}, registry),
		})
		defer clients[i].Close()
		if _, err := clients[i].RefreshState(ctx); err != nil {
			return err
		}
	}
	data, err := c.openDataset(ctx, clients[0])
	if err != nil {
		return err
	}
	streams, err := c.buildStreams(ctx, clients[0], data)
	if err != nil {
		return err
	}
	defer printCounters(registry)
	loadCtx, stopLoad := context.WithCancel(ctx)
	var running sync.WaitGroup
	defer running.Wait()
	defer stopLoad()
	running.Go(func() { wait.Repeat(loadCtx, time.Second, func() { evictTables(c.Evict) }) })
	for _, stream := range streams {
		stream.interval.start = time.Now()
		running.Go(func() { stream.run(loadCtx, clients) })
	}
	err = measurePhase(streams, "warmup", func() error { return wait.Sleep(ctx, c.Warmup) })
	for range c.Intervals {
		err = errors.Join(err, measurePhase(streams, "steady", func() error { return wait.Sleep(ctx, c.Duration) }))
	}
	if err == nil && c.BulkDeletes > 0 {
		deleteKeys := func() error { return data.deleteRange(ctx, clients[0], c.DeleteClients) }
		err = errors.Join(
			measurePhase(streams, "deletes", deleteKeys),
			measurePhase(streams, "after", func() error { return data.listDeletedRange(ctx, clients[0], c.Duration) }))
	}
	if err != nil || len(c.Then) == 0 {
		return err
	}
	program := exec.CommandContext(ctx, c.Then[0], c.Then[1:]...)
	program.Stderr = os.Stderr
	return measurePhase(streams, "program", program.Run)
}

func (c *runCommand) openDataset(ctx context.Context, client *metaclient.Client) (data dataset, err error) {
	if c.BulkDeletes > c.Objects/2 {
		return data, fmt.Errorf("--bulk-deletes is %d, expected at most half of %d objects", c.BulkDeletes, c.Objects)
	}
	resolution, err := client.Resolve(ctx, c.AccessKey, bucketName, "", model.LatestVersion)
	if err != nil {
		return data, err
	} else if resolution.Bucket == nil {
		return data, fmt.Errorf("bucket %q does not exist: run the fill command first", bucketName)
	} else if resolution.AccessKey == nil {
		return data, fmt.Errorf("access key %q does not exist", c.AccessKey)
	}
	return dataset{
		objectCount: c.Objects, isPlain: c.Plain, bucket: resolution.Bucket.ID, dataKey: client.GetState().SealingKey,
		accessKey:       indexcmd.AccessKeyRef{ID: c.AccessKey, CreatedAt: resolution.AccessKey.CreatedAt},
		bulkDeleteCount: c.BulkDeletes,
	}, nil
}

func (c *runCommand) buildStreams(ctx context.Context, client *metaclient.Client, data dataset) ([]*stream, error) {
	if c.ExpiryDays > 0 {
		if err := data.setExpiryRule(ctx, client, c.ExpiryDays); err != nil {
			return nil, err
		}
	}
	placementMap, err := client.RefreshMap(ctx)
	if err != nil {
		return nil, err
	}
	// The cluster has as many data nodes as replicas, so each owns every partition.
	placement := &indexcmd.PlacementProof{Epoch: placementMap.GetEpoch()}
	for node := range placementMap.Nodes() {
		placement.Acks = append(placement.Acks, model.Ack{Node: node.ID, Incarnation: node.Incarnation})
	}
	commit, lookUp := data.buildCommits(c.CommitGroup, placement), data.buildLookup(c.UniformPercent)
	streams := []*stream{
		{name: "commits", rate: c.Commits, groupSize: c.CommitGroup, workerCount: c.Concurrency, operation: commit},
		{name: "lookups", rate: c.Lookups, groupSize: 1, workerCount: c.LookupConcurrency, operation: lookUp},
		{name: "lists", rate: c.Lists, groupSize: 1, workerCount: c.Concurrency, operation: data.listPage},
	}
	return slices.DeleteFunc(streams, func(s *stream) bool { return s.rate == 0 }), nil
}

// measurePhase runs phase, prints what the streams did meanwhile, and fails if a request did.
func measurePhase(streams []*stream, label string, phase func() error) error {
	err := phase()
	end := time.Now()
	intervals := make([]interval, len(streams))
	for i, stream := range streams {
		intervals[i] = stream.takeInterval()
	}
	for i, stream := range streams {
		err = errors.Join(err, stream.printSummary(label, intervals[i], end.Sub(intervals[i].start)))
	}
	return err
}

// printCounters prints the clients' totals of hedges, unconfirmed lookups and conflicts.
func printCounters(registry *prometheus.Registry) {
	families, _ := registry.Gather() // The clients' collectors cannot fail.
	for _, family := range families {
		var total float64
		for _, metric := range family.GetMetric() {
			total += metric.GetCounter().GetValue()
		}
		if total > 0 {
			fmt.Printf("%s %.0f\n", family.GetName(), total)
		}
	}
}
