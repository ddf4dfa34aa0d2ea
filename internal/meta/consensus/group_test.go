package consensus

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/rpc/rpctest"
	"photostore/internal/cluster/wire"
	"photostore/internal/meta/consensus/checkpoint"
	"photostore/internal/meta/consensus/replicatest"
)

const (
	testTimeout      = time.Minute
	testPollInterval = 5 * time.Millisecond
)

// testMember is a Node on a loopback port and an in-memory disk.
type testMember struct {
	*Node
	config  Config
	machine *replicatest.Machine
}

type testGroup struct {
	t           testing.TB
	credentials *rpc.Credentials
	client      *rpc.Client
	members     []*testMember
}

func newTestDisk(availableBytes uint64) *vfs.MemFS {
	disk := vfs.NewMem()
	disk.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: availableBytes})
	return disk
}

// startEmptyGroup starts size nodes that belong to no group yet.
func startEmptyGroup(t testing.TB, size int) *testGroup {
	credentials := rpctest.NewCredentials(t)
	g := &testGroup{t: t, credentials: credentials, client: rpctest.NewClient(t, credentials)}
	for range size {
		g.addNode(Config{})
	}
	return g
}

func startGroup(t testing.TB, size int) *testGroup {
	g := startEmptyGroup(t, size)
	g.bootstrap()
	return g
}

func (g *testGroup) bootstrap() {
	ctx, cancel := context.WithTimeout(g.t.Context(), testTimeout)
	defer cancel()
	_, err := g.members[0].Bootstrap(ctx, g.listAddresses(), []byte("first"))
	require.NoError(g.t, err)
}

// addNode starts an empty node. The unset fields of config get the values for tests.
func (g *testGroup) addNode(config Config) *testMember {
	config.Name, config.Address = fmt.Sprint("meta-", len(g.members)+1), rpctest.ReserveAddress(g.t)
	config.Credentials = g.credentials
	config.Verifier = cmp.Or[checkpoint.Verifier](config.Verifier, replicatest.Verifier{})
	config.Logger = slog.New(slog.NewTextHandler(g.t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn})).
		With("node", config.Name)
	if config.FS == nil {
		config.FS, config.Directory = newTestDisk(50<<30), "raft"
	}
	m := &testMember{config: config}
	g.members = append(g.members, m)
	g.start(m)
	g.t.Cleanup(func() { g.stop(m) })
	return m
}

func (g *testGroup) start(m *testMember) {
	listener, err := net.Listen("tcp", m.config.Address)
	require.NoError(g.t, err)
	m.config.Server = rpc.NewServer(g.credentials, m.config.Logger)
	config := m.config
	if config.StateMachine == nil {
		m.machine, err = replicatest.Open(config.FS, ".")
		require.NoError(g.t, err)
		config.StateMachine = m.machine
	}
	config.StageBackup = func(
		ctx context.Context, request *wire.RestoreRequest, _, stagedDirectory string,
	) (model.AppliedPosition, wire.RestoreResponse, error) {
		position, err := checkpoint.StageBackup(ctx, config.FS, request.Directory, stagedDirectory)
		return position, wire.RestoreResponse{}, err
	}
	m.Node, err = Open(config)
	require.NoError(g.t, err)
	go func() { _ = config.Server.Serve(listener) }()
}

func (g *testGroup) stop(m *testMember) {
	if m.Node != nil {
		require.NoError(g.t, m.Close())
		m.config.Server.Close()
		m.Node = nil
	}
}

func (g *testGroup) listAddresses() []string {
	var addresses []string
	for _, m := range g.members {
		addresses = append(addresses, m.config.Address)
	}
	return addresses
}

func (g *testGroup) waitUntil(description string, condition func() bool) {
	g.t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(testPollInterval) {
		require.True(g.t, time.Now().Before(deadline), "timeout until %s", description)
	}
}

func (g *testGroup) waitForLeader() *testMember {
	g.t.Helper()
	var index int
	g.waitUntil("a leader is elected", func() bool {
		index = slices.IndexFunc(g.members, func(m *testMember) bool { return m.Node != nil && m.GetStatus().IsLeader })
		return index >= 0
	})
	return g.members[index]
}

func (g *testGroup) findFollower() *testMember {
	return g.members[(slices.Index(g.members, g.waitForLeader())+1)%len(g.members)]
}

// retryOnLeader repeats call, as a client does, until it succeeds or fails permanently.
func (g *testGroup) retryOnLeader(call func(leader *testMember) error) (err error) {
	g.t.Helper()
	g.waitUntil("the leader answers", func() bool {
		err = call(g.waitForLeader())
		return !slices.Contains([]model.Code{model.CodeNotLeader, model.CodeUnavailable, model.CodeOutcomeUnknown},
			model.CodeOf(err))
	})
	return err
}

func (g *testGroup) commit(value string) {
	g.t.Helper()
	require.NoError(g.t, g.retryOnLeader(func(leader *testMember) error {
		_, _, err := leader.Propose(g.t.Context(), []byte(value))
		return err
	}))
}

func callLeader[Request, Response any](
	g *testGroup, method rpc.Method[Request, Response], request Request,
) (response *Response, err error) {
	g.t.Helper()
	err = g.retryOnLeader(func(leader *testMember) error {
		response, err = method.Call(g.t.Context(), g.client, leader.config.Address, &request)
		return err
	})
	return response, err
}

// readValues returns the member's state after a read barrier.
func (g *testGroup) readValues(m *testMember) []string {
	g.t.Helper()
	g.waitUntil(m.config.Name+" answers reads", func() bool { return m.ReadBarrier(g.t.Context()) == nil })
	return m.machine.GetValues()
}

func (g *testGroup) restoreBackup(ctx context.Context, directory string) error {
	_, err := g.members[0].Restore(ctx,
		&wire.RestoreRequest{Addresses: g.listAddresses(), Directory: directory, AcceptsLoss: true})
	return err
}
