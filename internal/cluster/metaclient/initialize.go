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
// It waits for nodes that are still starting.
func InitializeCluster(ctx context.Context, config Config, command indexcmd.Initialize) error {
	addresses := config.Addresses
	if len(addresses) == 0 {
		return model.Errorf(model.CodeInvalidArgument, "no metadata address was given")
	}
	if err := waitForListeners(ctx, addresses); err != nil {
		return err
	}
	transport := rpc.NewClient(config.Credentials)
	defer transport.Close()
	request := &wire.InitializeRequest{Addresses: addresses, Command: command}
	_, err := wire.MethodInitialize.WithOperator(config.Operator).Call(ctx, transport, addresses[0], request)
	return err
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
