package metaclient

import (
	"context"
	"net"
	"time"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/wire"
)

const (
	listenTimeout      = 20 * time.Second
	listenPollInterval = 20 * time.Millisecond
)

// InitializeCluster creates a cluster on the running, empty metadata nodes at config.Addresses.
// It waits for nodes that are still starting. The ID is zero if the new cluster does not answer the request for it.
func InitializeCluster(ctx context.Context, config Config, command indexcmd.Initialize) (model.ClusterID, error) {
	addresses := config.Addresses
	if len(addresses) == 0 {
		return 0, model.Errorf(model.CodeInvalidArgument, "no metadata address was given")
	}
	if err := waitForListeners(ctx, addresses); err != nil {
		return 0, err
	}
	transport := rpc.NewClient(config.Credentials)
	defer transport.Close()
	request := &wire.InitializeRequest{Addresses: addresses, Command: command}
	_, err := wire.MethodInitialize.WithOperator(config.Operator).Call(ctx, transport, addresses[0], request)
	if err != nil {
		return 0, err
	}
	client := New(config)
	defer client.Close()
	// The cluster exists, and the caller must still show its first access key.
	state, _ := client.RefreshState(ctx)
	return state.Cluster, nil
}

func waitForListeners(ctx context.Context, addresses []string) error {
	ctx, cancel := context.WithTimeout(ctx, listenTimeout)
	defer cancel()
	for len(addresses) > 0 {
		socket, err := new(net.Dialer).DialContext(ctx, "tcp", addresses[0])
		if err == nil {
			socket.Close()
			addresses = addresses[1:]
			continue
		}
		if wait.Sleep(ctx, listenPollInterval) != nil {
			return model.Errorf(model.CodeUnavailable, "no metadata node listens at %s: %w", addresses[0], err)
		}
	}
	return nil
}
