package devcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/wire"
)

const (
	startTimeout = 3 * time.Minute
	// rejoinTimeout is how long a resumed cluster waits for its data nodes. It can serve without some.
	rejoinTimeout = 15 * time.Second
	probeTimeout  = 2 * time.Second
	// exitLogLineCount lines of its log explain why a node exited.
	exitLogLineCount = 5
)

func (l *Layout) buildInitializeCommand() *indexcmd.Initialize {
	return &indexcmd.Initialize{
		PartitionCount: l.Options.getPartitionCount(),
		ReplicaCount:   l.Options.ReplicaCount,
		Settings:       model.NewSettings(l.Options.RepairDelay, l.Options.GCGrace),
		AccessKey: model.AccessKey{
			ID: l.AccessKeyID, Secret: l.SecretAccessKey, Name: "dev",
			Rights: map[string]model.Right{model.AllBuckets: model.RightOwner},
		},
	}
}

func (c *Cluster) initializeCluster(ctx context.Context, layout *Layout) error {
	credentials, err := rpc.LoadCredentials(c.GetSecretPath())
	if err != nil {
		return err
	}
	config := metaclient.Config{
		Addresses: layout.ListAddresses(RoleMeta, ""), Credentials: credentials, Operator: "dev@localhost",
	}
	id, err := metaclient.InitializeCluster(ctx, config, *layout.buildInitializeCommand())
	layout.ClusterID = id.FormatHex()
	if err != nil {
		for _, node := range layout.ListNodes(RoleMeta) {
			err = errors.Join(err, c.checkRunning(node.Name))
		}
	}
	return err
}

// waitUntilServing waits for the data nodes and then for every gateway. A new cluster must also
// have finished its first placement.
func (c *Cluster) waitUntilServing(ctx context.Context, isNew bool) error {
	layout, err := c.ReadLayout()
	if err != nil {
		return err
	}
	var names []string
	for _, node := range layout.ListNodes(RoleData) {
		names = append(names, node.Name)
	}
	if !isNew {
		_ = c.waitForDataNodes(ctx, rejoinTimeout, names, false) // The gateways report what matters.
	} else if err := c.waitForDataNodes(ctx, startTimeout, names, true); err != nil {
		return err
	}
	for _, node := range layout.ListNodes(RoleGateway) {
		if err := c.WaitForReadiness(ctx, node); err != nil {
			return err
		}
	}
	return nil
}

// WaitForReadiness returns once the node's /readyz answers 200, and fails if its process exits.
func (c *Cluster) WaitForReadiness(ctx context.Context, node Node) error {
	client := http.Client{Timeout: probeTimeout, Transport: &http.Transport{}}
	defer client.CloseIdleConnections()
	return waitUntil(ctx, startTimeout, func() (bool, error) {
		if err := c.checkRunning(node.Name); err != nil {
			return true, err
		}
		response, err := client.Get("http://" + node.MonitorAddress + "/readyz")
		if err != nil {
			return false, fmt.Errorf("%s is not ready: %w", node.Name, err)
		}
		defer response.Body.Close()
		if response.StatusCode != http.StatusOK {
			reason, _ := io.ReadAll(response.Body) // The reason is only for the message.
			return false, fmt.Errorf("%s is not ready: %s", node.Name, strings.TrimSpace(string(reason)))
		}
		return true, nil
	})
}

func (c *Cluster) checkRunning(name string) error {
	if c.IsRunning(name) {
		return nil
	}
	return fmt.Errorf("%s exited; %s ends with:\n%s", name, c.GetLogPath(name), c.ReadLogTail(name, exitLogLineCount))
}

// ConnectMetadata returns a client of the metadata group, which the caller closes.
func (c *Cluster) ConnectMetadata() (*metaclient.Client, error) {
	layout, err := c.ReadLayout()
	if err != nil {
		return nil, err
	}
	credentials, err := rpc.LoadCredentials(c.GetSecretPath())
	if err != nil {
		return nil, err
	}
	id, err := strconv.ParseUint(cmp.Or(layout.ClusterID, "0"), 16, 64)
	if err != nil {
		return nil, fmt.Errorf("cluster_id of the layout: %w", err)
	}
	return metaclient.New(metaclient.Config{
		Addresses: layout.ListAddresses(RoleMeta, ""), Credentials: credentials.ForCluster(model.ClusterID(id)),
	}), nil
}

// waitForDataNodes returns once the leader lists the named nodes as running members or as retired.
func (c *Cluster) waitForDataNodes(ctx context.Context, timeout time.Duration, names []string, mustSettle bool) error {
	client, err := c.ConnectMetadata()
	if err != nil {
		return err
	}
	defer client.Close()
	return waitUntil(ctx, timeout, func() (bool, error) {
		status, err := metaclient.CallLeader(ctx, client, wire.MethodGetStatus, &rpc.Empty{})
		if err != nil {
			return false, err
		}
		hasJoined := map[string]bool{}
		for _, node := range status.DataNodes {
			isRunning := node.State != "down" && node.State != "dead" && node.State != "replaced"
			hasJoined[node.Name] = hasJoined[node.Name] || isRunning
		}
		for _, name := range names {
			if hasJoined[name] {
				continue
			}
			if err := c.checkRunning(name); err != nil {
				return true, err
			}
			return false, fmt.Errorf("%s has not joined", name)
		}
		if mustSettle && !status.IsSettled {
			return false, errors.New("the first placement has not finished")
		}
		return true, nil
	})
}
