package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/statusapi"
	"photostore/internal/cluster/wire"
	"photostore/internal/meta/controller"
)

type nodeForgetCommand struct {
	nodeChangeFlags
	nodeSelection
}

func (c *nodeForgetCommand) Run(ctx context.Context) error {
	var status *statusapi.Status
	return c.changeNodes(ctx, nodeChange{
		selection:   c.nodeSelection,
		buildChange: func(ids []model.NodeID) ring.Change { return ring.Change{Forget: ids} },
		prepare: func(ctx context.Context, client *metaclient.Client, ids []model.NodeID) (err error) {
			status, err = waitForFailureDetection(ctx, client, func(*statusapi.Status) bool {
				placementMap, err := client.RefreshMap(ctx)
				return err == nil && !slices.ContainsFunc(ids, func(id model.NodeID) bool {
					node := placementMap.GetNode(id)
					return node != nil && !node.Health.IsDown
				})
			})
			if err == nil && status.Settings.NeedsSalvage {
				return errors.New("any disk may hold uploads that the restored index lacks; start the data nodes " +
					"whose disks exist, and repeat this command after `photostore finish-restore`")
			}
			return err
		},
		describeNode: func(id model.NodeID) string {
			return "removed from the cluster" + selectText(findNode(status, id).IsErased, "",
				", but it has not reported an erasure, and check-erased no longer covers it; "+
					"wipe or destroy its disk and SSD")
		},
	})
}

// waitForFailureDetection returns the status once areDown holds, or once the leader would have noticed
// any process that stopped before the call.
func waitForFailureDetection(
	ctx context.Context, client *metaclient.Client, areDown func(*statusapi.Status) bool,
) (*statusapi.Status, error) {
	for start := time.Now(); ; {
		elapsed := time.Since(start)
		status, err := requestStatus(ctx, client)
		if err != nil || areDown(status) ||
			elapsed > wire.GatewayTimeout+controller.ComputeDetectionTime(len(status.DataNodes)) {
			return status, err
		}
		if err := wait.Sleep(ctx, pollInterval); err != nil {
			return nil, err
		}
	}
}

type nodeForgetGatewayCommand struct {
	adminFlags
	Names []string `arg:"" name:"name" help:"Names of gateways."`
}

func (c *nodeForgetGatewayCommand) Run(ctx context.Context) error {
	client, err := c.connect()
	if err != nil {
		return err
	}
	defer client.Close()
	status, err := waitForFailureDetection(ctx, client, func(status *statusapi.Status) bool {
		return !status.IsLeaderNew && !slices.ContainsFunc(status.Gateways, func(gateway statusapi.GatewayStatus) bool {
			return gateway.IsUp && slices.Contains(c.Names, gateway.Name)
		})
	})
	if err != nil {
		return err
	}
	stopped, err := selectStoppedGateways(status.Gateways, c.Names)
	if err != nil {
		return err
	}
	var update indexcmd.UpdateGateways
	for _, gateway := range stopped {
		update.Forget = append(update.Forget, model.GatewayID{Name: gateway.Name, Address: gateway.Address})
	}
	if _, err := client.Commit(ctx, indexcmd.Command{UpdateGateways: &update}); err != nil {
		return err
	}
	if c.JSON {
		return printJSON(stopped)
	}
	fmt.Printf("%s: removed from the cluster\n", strings.Join(c.Names, ", "))
	return nil
}

// selectStoppedGateways fails unless each name belongs to a gateway that is down.
func selectStoppedGateways(gateways []statusapi.GatewayStatus, names []string) ([]statusapi.GatewayStatus, error) {
	stopped := slices.DeleteFunc(slices.Clone(gateways), func(gateway statusapi.GatewayStatus) bool {
		return gateway.IsUp || !slices.Contains(names, gateway.Name)
	})
	for _, name := range names {
		hasName := func(gateway statusapi.GatewayStatus) bool { return gateway.Name == name }
		if !slices.ContainsFunc(gateways, hasName) {
			return nil, fmt.Errorf("no gateway is named %q; `photostore status --json` shows them", name)
		}
		if !slices.ContainsFunc(stopped, hasName) {
			return nil, fmt.Errorf("gateway %s is running and would join again: stop it first", name)
		}
	}
	return stopped, nil
}
