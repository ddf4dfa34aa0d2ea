package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/wire"
)

// settingsFlags are what a new cluster starts with.
type settingsFlags struct {
	Replicas    int           `default:"3" help:"Copies of each object. The command replicas changes it later."`
	RepairDelay time.Duration `default:"10m" help:"How long a data node stays down before its data is copied elsewhere."`
	GCGrace     time.Duration `default:"15m" name:"gc-grace" help:"How long deleted and abandoned bytes are kept."`
}

type initCommand struct {
	Partitions int    `default:"65536" help:"Partitions of the ring, a power of two. It cannot be changed later."`
	Adopt      string `placeholder:"HOST:PORT" help:"Address of a running data node whose cluster has lost its index and every backup. The new, empty index continues that cluster, with its partitions and with collection off."`
	settingsFlags
	adminFlags
}

func (c *initCommand) Run(ctx context.Context) error {
	credentials, err := c.loadCredentials()
	if err != nil {
		return err
	}
	key := model.NewAccessKey("admin", map[string]model.Right{model.AllBuckets: model.RightOwner})
	command := indexcmd.Initialize{
		PartitionCount: c.Partitions, ReplicaCount: c.Replicas, AccessKey: key,
		Settings: model.NewSettings(c.RepairDelay, c.GCGrace),
	}
	nextStep := fmt.Sprintf("start at least %d data nodes and a gateway", c.Replicas)
	if c.Adopt == "" && c.ClusterID != 0 {
		return errors.New("PHOTOSTORE_CLUSTER_ID or --cluster-id names an existing cluster, and init creates a new " +
			"one; see `photostore restore` if its index is lost, or else unset it")
	}
	if c.Adopt != "" {
		transport := rpc.NewClient(credentials)
		defer transport.Close()
		described, err := wire.MethodDescribeCluster.Call(ctx, transport, c.Adopt, &rpc.Empty{})
		if err != nil {
			return fmt.Errorf("ask the data node at %s for its cluster: %w", c.Adopt, err)
		}
		if err := credentials.CheckCluster(described.Adoption.Cluster); err != nil {
			return fmt.Errorf("--adopt %s: %w", c.Adopt, err)
		}
		command.PartitionCount, command.Adoption = described.PartitionCount, &described.Adoption
		nextStep = "wait until `photostore status` lists every data node, and run `photostore finish-restore`"
	}
	config := metaclient.Config{Addresses: c.Meta, Credentials: credentials, Operator: getOperator()}
	cluster, err := metaclient.InitializeCluster(ctx, config, command)
	if err != nil {
		return err
	}
	if c.JSON {
		return printJSON(map[string]string{
			"cluster_id": cluster.FormatHex(), "access_key_id": key.ID, "secret_access_key": key.Secret,
		})
	}
	// The output can be saved and sourced by a shell.
	fmt.Printf(`# Created a cluster on %d metadata nodes. Next, %s.
# Give this ID to every node and command, so that none uses another cluster.
export PHOTOSTORE_CLUSTER_ID=%s
# This access key owns every bucket, and its secret is not shown again.
export AWS_ACCESS_KEY_ID=%s
export AWS_SECRET_ACCESS_KEY=%s
`, len(c.Meta), nextStep, cluster.FormatHex(), key.ID, key.Secret)
	return nil
}
