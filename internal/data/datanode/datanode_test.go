package datanode

import (
	"context"
	"crypto/rand"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"photostore/internal/base/buffer"
	"photostore/internal/cluster/indexquery"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/ring"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/rpc/rpctest"
	"photostore/internal/cluster/wire"
	"photostore/internal/data/diskqueue"
)

const (
	testPartitionCount = 16
	testFloor          = 10
)

// testCluster is one data node and a leader that only answers heartbeats.
type testCluster struct {
	t         testing.TB
	config    Config
	client    *rpc.Client
	stopNode  func() error
	readiness atomic.Pointer[func() error]

	mutex       sync.Mutex
	state       indexquery.State
	heartbeat   wire.HeartbeatRequest
	incarnation model.Incarnation
	dataKeys    []model.DataKey
}

func newTestCluster(t testing.TB) *testCluster {
	credentials := rpctest.NewCredentials(t)
	c := &testCluster{t: t, client: rpctest.NewClient(t, credentials)}
	_, address := rpctest.StartServer(t, credentials, func(server *rpc.Server) {
		wire.MethodHeartbeat.Handle(server, c.handleHeartbeat)
		wire.MethodRead.Handle(server, func(_ context.Context, request *wire.ReadRequest) (*wire.ReadResponse, error) {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			results := slices.Repeat([]indexquery.QueryResult{{DataKeys: c.dataKeys}}, len(request.Queries))
			return &wire.ReadResponse{State: c.state, Results: results}, nil
		})
	})
	c.setState(func(state *indexquery.State) {
		*state = indexquery.State{
			Format: model.NewestFormat, Cluster: 7, Lineage: 1, Index: 1, Floor: testFloor, Leader: address,
			Members: []string{address},
		}
	})
	c.config = Config{
		Name: "data-1", Directory: t.TempDir(), ListenAddress: "127.0.0.1:0", MetaAddresses: []string{address},
		Credentials: credentials, Logger: slog.New(slog.DiscardHandler),
		SetReadinessCheck: func(check func() error) { c.readiness.Store(&check) },
	}
	return c
}

func (c *testCluster) setState(edit func(*indexquery.State)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	edit(&c.state)
}

func (c *testCluster) handleHeartbeat(_ context.Context, request *wire.HeartbeatRequest) (*wire.HeartbeatReply, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if request.Registration.StartID != c.heartbeat.Registration.StartID {
		c.incarnation++
	}
	c.heartbeat = *request
	return &wire.HeartbeatReply{State: c.state, Interval: 20 * time.Millisecond, Assignment: &ring.Assignment{
		Header: ring.Header{Epoch: 1, PartitionCount: testPartitionCount},
		Node:   ring.Node{Registration: request.Registration, ID: 1, Incarnation: c.incarnation},
	}}, nil
}

func (c *testCluster) getHeartbeat() wire.HeartbeatRequest {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.heartbeat
}

func (c *testCluster) waitUntil(condition func() bool) {
	c.t.Helper()
	require.Eventually(c.t, condition, time.Minute, 5*time.Millisecond)
}

// startNode returns once the node's readiness check gives the expected class of error.
func (c *testCluster) startNode(expected model.Code) {
	c.readiness.Store(nil)
	ctx, cancel := context.WithCancel(context.Background())
	stopped := make(chan error, 1)
	go func() { stopped <- Run(ctx, c.config) }()
	c.stopNode = sync.OnceValue(func() error {
		cancel()
		return <-stopped
	})
	c.t.Cleanup(func() { _ = c.stopNode() })
	c.waitUntil(func() bool {
		check := c.readiness.Load()
		return check != nil && model.CodeOf((*check)()) == expected
	})
}

func (c *testCluster) newPutRequest(data []byte) *wire.PutBlobRequest {
	var entropy [12]byte
	_, _ = rand.Read(entropy[:])
	id := model.NewBlobID(testFloor, 3, testPartitionCount, entropy)
	return &wire.PutBlobRequest{
		DiskID: c.getHeartbeat().Registration.Disk, ID: id, CRC: model.ComputeCRC(data), Bucket: "photos", Key: "key",
	}
}

func (c *testCluster) putBlob(request *wire.PutBlobRequest, data []byte) (*wire.PutBlobResponse, error) {
	response, _, err := wire.MethodPutBlob.CallWithPayload(c.t.Context(), c.client,
		c.getHeartbeat().Registration.Address, request, buffer.Wrap(data))
	return response, err
}

func (c *testCluster) getBlob(put *wire.PutBlobRequest, offset, length uint32) (*buffer.Buffer, error) {
	request := &wire.GetBlobRequest{DiskID: put.DiskID, ID: put.ID, CRC: put.CRC, Offset: offset, Length: length}
	_, payload, err := wire.MethodGetBlob.CallWithPayload(c.t.Context(),
		c.client, c.getHeartbeat().Registration.Address, request, nil)
	return payload, err
}

func TestBlobSurvivesARestartWithANewIncarnation(t *testing.T) {
	c, data := newTestCluster(t), []byte("0123456789")
	c.startNode("")
	request := c.newPutRequest(data)
	response, err := c.putBlob(request, data)
	require.NoError(t, err)
	require.Equal(t, model.Ack{Node: 1, Incarnation: 1}, response.Ack)

	require.NoError(t, c.stopNode())
	c.startNode("")
	payload, err := c.getBlob(request, 2, 3)
	require.NoError(t, err)
	require.Equal(t, "234", string(payload.Bytes))
	response, err = c.putBlob(c.newPutRequest(data), data)
	require.NoError(t, err)
	require.Equal(t, model.Ack{Node: 1, Incarnation: 2}, response.Ack)
}

func TestInvalidRequestsAreRefusedWithTheirClass(t *testing.T) {
	c, data := newTestCluster(t), []byte("0123456789")
	c.startNode("")
	stored := c.newPutRequest(data)
	_, err := c.putBlob(stored, data)
	require.NoError(t, err)
	for _, test := range []struct {
		edit             func(*wire.PutBlobRequest)
		putCode, getCode model.Code
	}{
		{func(r *wire.PutBlobRequest) { r.DiskID++ }, model.CodeWrongCluster, model.CodeWrongCluster},
		{func(r *wire.PutBlobRequest) { r.CRC++ }, model.CodeBlobCorrupt, model.CodeBlobCorrupt},
		{func(r *wire.PutBlobRequest) { r.ID[3] = testFloor - 1 }, model.CodeStalePlacement, model.CodeBlobMissing},
	} {
		put, get := c.newPutRequest(data), new(*stored)
		test.edit(put)
		test.edit(get)
		_, err = c.putBlob(put, data)
		require.Equal(t, test.putCode, model.CodeOf(err))
		_, err = c.getBlob(get, 0, 10)
		require.Equal(t, test.getCode, model.CodeOf(err))
	}
	_, err = c.getBlob(stored, 1<<32-1, 2)
	require.Equal(t, model.CodeInvalidArgument, model.CodeOf(err))

	c.setState(func(state *indexquery.State) { state.Floor++ })
	c.waitUntil(func() bool {
		_, err := c.putBlob(c.newPutRequest(data), data)
		return model.CodeOf(err) == model.CodeStalePlacement
	})
}

func TestDiskNeverJoinsAnotherCluster(t *testing.T) {
	c := newTestCluster(t)
	c.startNode("")
	require.NoError(t, c.stopNode())
	c.setState(func(state *indexquery.State) { state.Cluster++ })
	c.startNode(model.CodeUnavailable)
	c.waitUntil(func() bool {
		return strings.Contains((*c.readiness.Load())().Error(), "belongs to cluster 0000000000000008")
	})
}

func TestWipedDirectoryIsReportedWhileRunning(t *testing.T) {
	c, data := newTestCluster(t), []byte("data")
	c.startNode("")
	// The running node can create a file during the removal.
	c.waitUntil(func() bool { return os.RemoveAll(c.config.Directory) == nil })
	c.waitUntil(func() bool { return c.getHeartbeat().Report.DiskError != "" })
	_, err := c.putBlob(c.newPutRequest(data), data)
	require.Equal(t, model.CodeUnavailable, model.CodeOf(err))
	require.ErrorContains(t, c.stopNode(), "has failed")
}

func TestFullDiskIsReportedAndServesReads(t *testing.T) {
	c, data := newTestCluster(t), make([]byte, 1<<20)
	c.config.CapacityBytes = 1 << 20
	c.startNode("")
	request := c.newPutRequest(data)
	_, err := c.putBlob(request, data)
	require.NoError(t, err)
	_, err = c.putBlob(c.newPutRequest(data), data)
	require.Equal(t, model.CodeDiskFull, model.CodeOf(err))
	c.waitUntil(func() bool { return c.getHeartbeat().Report.IsFull })
	_, err = c.getBlob(request, 0, 1<<20)
	require.NoError(t, err)
}

func TestHealthTrackerReportsAHangingDiskAndItsRecovery(t *testing.T) {
	var health diskHealthTracker
	var sample diskqueue.Sample
	takeSamples := func(count int) diskHealth {
		for range count {
			health.addSample(sample)
		}
		return health.getHealth()
	}
	require.Equal(t, diskHealth{}, takeSamples(stalledSampleCount+1), "an idle disk is healthy")
	sample.StallTime = sampleInterval
	require.Equal(t, diskHealth{}, takeSamples(slowSampleCount-1))
	require.Equal(t, diskHealth{isSlow: true}, takeSamples(1))
	require.Equal(t, diskHealth{isSlow: true, isStalled: true}, takeSamples(stalledSampleCount))
	health.addSample(diskqueue.Sample{OperationCount: 1, DiskTime: time.Minute, UsualDiskTime: time.Second})
	sample.StallTime = 0
	require.Equal(t, diskHealth{isSlow: true}, takeSamples(recoverySampleCount-1))
	require.Equal(t, diskHealth{}, takeSamples(1))
}
