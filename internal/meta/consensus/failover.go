package consensus

import (
	"context"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"photostore/internal/base/wait"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/wire"
	"photostore/internal/meta/consensus/replica"
)

const (
	// watchDuration is how long a member holds a call of wire.MethodRaftWatch.
	watchDuration = time.Second
	// minWatchRetryDelay follows the first failed call.
	minWatchRetryDelay = 5 * time.Millisecond
)

// watchLeaders keeps a call open to the leader. If the leader's process ends, its kernel resets the
// connection, and the election starts without a timeout.
func (n *Node) watchLeaders() {
	for n.ctx.Err() == nil {
		status, err := n.waitForStatus(n.ctx, n.isFollowing)
		if err != nil {
			return
		}
		ctx, cancel := n.deriveContext(n.ctx, func(current Status) bool { return current.Leader != status.Leader })
		n.watchLeader(ctx, status.Leader)
		cancel()
	}
}

// watchLeader repeats the call until ctx ends. It backs off while the call fails.
func (n *Node) watchLeader(ctx context.Context, address string) {
	var backoff wait.Backoff
	for ctx.Err() == nil {
		_, err := wire.MethodRaftWatch.Call(ctx, n.client, address, &rpc.Empty{})
		if err == nil || ctx.Err() != nil {
			backoff.Reset()
			continue
		}
		// Both calls fail only after ctx has ended.
		_ = n.updateCore((*replica.Core).ProbeLeader)
		_ = wait.Sleep(ctx, backoff.Advance(minWatchRetryDelay, watchDuration))
	}
}

func (n *Node) handleWatch(context.Context, *rpc.Empty) (*rpc.Empty, error) {
	if wait.Sleep(n.ctx, watchDuration) != nil {
		return nil, n.newStoppedError(model.CodeUnavailable)
	}
	return nil, nil
}

// keepConnectionsOpen sends each member a message that it drops, in both lanes of Raft. Followers
// exchange nothing else, so an election would otherwise wait for two TCP and TLS handshakes in turn.
func (n *Node) keepConnectionsOpen() {
	wait.Repeat(n.ctx, watchDuration, func() {
		for _, address := range n.GetStatus().Members {
			if address == n.config.Address {
				continue
			}
			for _, messageType := range []raftpb.MessageType{raftpb.MsgApp, raftpb.MsgHeartbeat} {
				n.sendMessage(replica.Envelope{Address: address, Message: &raftpb.Message{Type: messageType.Enum()}})
			}
		}
	})
}
