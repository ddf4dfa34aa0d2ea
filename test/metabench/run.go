package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"photostore/internal/devcluster"
	"photostore/internal/metaclient"
	"photostore/internal/model"
	"photostore/internal/wire"
)

type runCommand struct {
	clusterFlags
	Commits     int           `default:"16000" help:"Commits a second. -1 finds the ceiling in a closed loop."`
	Lookups     int           `default:"120000" help:"Linearizable lookups a second. -1 finds the ceiling in a closed loop."`
	Lists       int           `help:"LIST pages of 1,000 keys a second."`
	Uniform     bool          `help:"Look up all keys equally often, instead of by Zipf's law."`
	Warmup      time.Duration `default:"5s" help:"Time before the measurement."`
	Duration    time.Duration `default:"20s" help:"Time of the measurement."`
	Clients     int           `default:"4" help:"Metadata clients, each like one gateway."`
	CommitGroup int           `default:"16" help:"Commits that arrive at a client together."`
	LookupGroup int           `default:"128" help:"Lookups that arrive at a client together."`
	Concurrency int           `default:"256" help:"Groups of each kind in progress at most."`
	AddMember   bool          `help:"Then add an empty member, and measure until it has received the index and votes."`
}

func (c *runCommand) Run(ctx context.Context) (err error) {
	cluster := c.getCluster()
	defer func() { err = errors.Join(err, cluster.Stop(context.WithoutCancel(ctx))) }()
	if err := startMembers(ctx, cluster); err != nil {
		return err
	}
	clients := make([]*metaclient.Client, c.Clients)
	for i := range clients {
		if clients[i], err = cluster.ConnectMetadata(); err != nil {
			return err
		}
		defer clients[i].Close()
		if _, err := clients[i].RefreshState(ctx); err != nil {
			return err
		}
	}
	streams, err := c.buildStreams(ctx, clients[0])
	if err != nil {
		return err
	}
	loadCtx, stopLoad := context.WithCancel(ctx)
	var running sync.WaitGroup
	defer running.Wait()
	defer stopLoad()
	for _, stream := range streams {
		running.Go(func() { stream.run(loadCtx, clients, c.Concurrency) })
	}
	err = measurePhase(cluster, streams, "warmup", func() error { return waitFor(ctx, c.Warmup) })
	if err == nil {
		err = measurePhase(cluster, streams, "steady", func() error { return waitFor(ctx, c.Duration) })
	}
	if err == nil && c.AddMember {
		err = measurePhase(cluster, streams, "transfer", func() error { return addMember(ctx, cluster) })
	}
	return err
}

func waitFor(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return ctx.Err()
}

// startMembers starts only the metadata nodes. The data nodes stay in the map, and are down.
func startMembers(ctx context.Context, cluster *devcluster.Cluster) error {
	layout, err := cluster.ReadLayout()
	if err != nil {
		return err
	}
	start := time.Now()
	members := layout.ListNodes(devcluster.RoleMeta)
	for _, member := range members {
		err = errors.Join(err, cluster.StartNodes(ctx, member.Name))
	}
	for _, member := range members {
		err = errors.Join(err, cluster.WaitForReadiness(ctx, member))
	}
	fmt.Printf("%d members started in %.1f s\n", len(members), time.Since(start).Seconds())
	return err
}

func (c *runCommand) buildStreams(ctx context.Context, client *metaclient.Client) ([]*stream, error) {
	var data dataset
	encoded, err := os.ReadFile(filepath.Join(c.Dir, datasetFileName))
	if err := errors.Join(err, json.Unmarshal(encoded, &data.objectCount)); err != nil {
		return nil, err
	}
	resolution, err := client.Resolve(ctx, "", bucketName, "", model.LatestVersion)
	if err != nil {
		return nil, err
	}
	data.bucket = resolution.Bucket.ID
	placementMap, err := client.RefreshMap(ctx)
	if err != nil {
		return nil, err
	}
	// The cluster has as many data nodes as replicas, so each owns every partition.
	placement := &wire.Placement{Epoch: placementMap.Epoch()}
	for node := range placementMap.Nodes() {
		placement.Acks = append(placement.Acks, model.Ack{Node: node.ID, Incarnation: node.Incarnation})
	}
	streams := []*stream{
		{name: "commits", rate: c.Commits, groupSize: c.CommitGroup, operation: data.buildCommits(c.CommitGroup, placement)},
		{name: "lookups", rate: c.Lookups, groupSize: c.LookupGroup, operation: data.buildLookups(c.LookupGroup, c.Uniform)},
		{name: "lists", rate: c.Lists, groupSize: 1, operation: data.listPage},
	}
	return slices.DeleteFunc(streams, func(s *stream) bool { return s.rate == 0 }), nil
}

// measurePhase runs phase, and prints what the streams and the members did meanwhile.
func measurePhase(cluster *devcluster.Cluster, streams []*stream, label string, phase func() error) error {
	before, err := readMemberStatistics(cluster)
	start := time.Now()
	if err := errors.Join(err, phase()); err != nil {
		return err
	}
	duration := time.Since(start)
	for _, stream := range streams {
		stream.printSummary(label, duration)
	}
	after, err := readMemberStatistics(cluster)
	fmt.Printf("%-10s %.0f s; each member's cores and memory:", label, duration.Seconds())
	for i := range min(len(before), len(after)) {
		fmt.Printf("  %.2f, %d MiB", (after[i].CPUTime()-before[i].CPUTime())/duration.Seconds(), after[i].ResidentMemory()>>20)
	}
	fmt.Println()
	return err
}

func readMemberStatistics(cluster *devcluster.Cluster) (statistics []procfs.ProcStat, err error) {
	layout, err := cluster.ReadLayout()
	if err != nil {
		return nil, err
	}
	for _, member := range layout.ListNodes(devcluster.RoleMeta) {
		process, err := procfs.NewProc(member.PID)
		if err != nil {
			return nil, err
		}
		statistic, err := process.Stat()
		if err != nil {
			return nil, err
		}
		statistics = append(statistics, statistic)
	}
	return statistics, nil
}

func addMember(ctx context.Context, cluster *devcluster.Cluster) error {
	if _, err := cluster.AddNodes(ctx, devcluster.RoleMeta, 1); err != nil {
		return err
	}
	layout, err := cluster.ReadLayout()
	if err != nil {
		return err
	}
	command := exec.CommandContext(ctx, cluster.Executable, "member", "add", layout.Nodes[len(layout.Nodes)-1].Address)
	command.Env = cluster.ListEnvironment(layout)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("add a member: %w: %s", err, output)
	}
	return nil
}
