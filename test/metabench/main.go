// Command metabench measures the metadata group alone, through real processes, Raft, TLS and fsync.
// docs/performance.md says how to run it.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/signal"
	"path/filepath"
	"time"

	"github.com/alecthomas/kong"

	"photostore/internal/devcluster"
	"photostore/internal/index"
	"photostore/internal/model"
	"photostore/internal/wire"
)

const datasetFileName = "dataset.json"

type clusterFlags struct {
	Dir        string `required:"" type:"path" help:"Directory of the cluster."`
	Executable string `default:"./photostore" type:"path" help:"The photostore binary."`
}

func (f *clusterFlags) getCluster() *devcluster.Cluster {
	return &devcluster.Cluster{Directory: f.Dir, Executable: f.Executable, KillWithParent: true}
}

type prepareCommand struct {
	clusterFlags
	Objects   int    `default:"1000000" help:"Manifests to load, from 65536 to 2 billion."`
	Voters    int    `default:"3" help:"Members of the metadata group."`
	CacheSize string `default:"1GiB" help:"Block cache of each member."`
	BasePort  int    `default:"9000" help:"First port of the cluster."`
}

func main() {
	var commandLine struct {
		Prepare prepareCommand `cmd:"" help:"Create a cluster and bulk-load its index."`
		Run     runCommand     `cmd:"" help:"Start the metadata nodes of a prepared cluster and measure them."`
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	parsed := kong.Parse(&commandLine, kong.BindTo(ctx, (*context.Context)(nil)))
	parsed.FatalIfErrorf(parsed.Run())
}

func (c *prepareCommand) Run(ctx context.Context) error {
	if c.Objects < model.MaxPartitionCount || c.Objects >= scramblePrime {
		return fmt.Errorf("--objects is %d, expected %d to %d", c.Objects, model.MaxPartitionCount, scramblePrime-1)
	}
	cluster := c.getCluster()
	isCreated, err := cluster.Create(devcluster.Options{
		MetaNodeCount: c.Voters, DataNodeCount: 3, GatewayCount: 1, ReplicaCount: 3, PartitionCount: model.MaxPartitionCount,
		BasePort: c.BasePort, RepairDelay: 1000 * time.Hour, GCGrace: 15 * time.Minute,
		Arguments: map[string][]string{string(devcluster.RoleMeta): {"--cache-size", c.CacheSize}},
	})
	if err != nil {
		return err
	}
	if !isCreated {
		return fmt.Errorf("--dir %s already holds a cluster", c.Dir)
	}
	bucket, err := createBucket(ctx, cluster)
	if err := errors.Join(err, cluster.Stop(ctx)); err != nil {
		return err
	}
	if err := loadObjects(cluster, c.Voters, dataset{c.Objects, bucket}); err != nil {
		return err
	}
	byteCount, err := measureTables(cluster.GetNodeDirectory("meta-1"))
	fmt.Printf("loaded %d objects: %.1f bytes each\n", c.Objects, float64(byteCount)/float64(c.Objects))
	encoded, _ := json.Marshal(c.Objects)
	return errors.Join(err, os.WriteFile(filepath.Join(c.Dir, datasetFileName), encoded, 0o600))
}

// createBucket starts the cluster, and returns once every member has the bucket and the whole map.
func createBucket(ctx context.Context, cluster *devcluster.Cluster) (model.BucketID, error) {
	if err := cluster.Start(ctx); err != nil {
		return 0, err
	}
	client, err := cluster.ConnectMetadata()
	if err != nil {
		return 0, err
	}
	defer client.Close()
	if _, err := client.Commit(ctx, wire.Command{CreateBucket: &model.Bucket{Name: bucketName}}); err != nil {
		return 0, err
	}
	const replicationDelay = 2 * time.Second
	time.Sleep(replicationDelay)
	resolution, err := client.Resolve(ctx, "", bucketName, "", model.LatestVersion)
	if err != nil {
		return 0, err
	}
	return resolution.Bucket.ID, nil
}

func loadObjects(cluster *devcluster.Cluster, voterCount int, data dataset) (err error) {
	var members []*index.Index
	for number := range voterCount {
		member, openErr := index.Open(index.Config{Directory: filepath.Join(cluster.GetNodeDirectory(fmt.Sprint("meta-", number+1)), "index")})
		if openErr != nil {
			return openErr
		}
		defer func() { err = errors.Join(err, member.Close()) }()
		members = append(members, member)
	}
	return index.BulkLoad(members, index.BulkSource{
		Bucket: data.bucket, Count: data.objectCount, GetObject: data.getObject, GetBlob: data.getBlob, Generation: 2 * loadedGenerations,
	})
}

// measureTables returns the size of a member's index, without its write-ahead log.
func measureTables(nodeDirectory string) (byteCount int64, err error) {
	err = filepath.WalkDir(filepath.Join(nodeDirectory, "index"), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != ".sst" {
			return err
		}
		info, err := entry.Info()
		if err == nil {
			byteCount += info.Size()
		}
		return err
	})
	return byteCount, err
}
