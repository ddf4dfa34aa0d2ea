package checkpoint

import (
	"context"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"photostore/internal/base/buffer"
	"photostore/internal/base/codec"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/rpc/rpctest"
	"photostore/internal/cluster/wire"
)

// testServer serves checkpoints whose content depends on their index, which counts the creations.
type testServer struct {
	source    *Source
	address   string
	client    *rpc.Client
	readBytes atomic.Int64
	// beforeOpen, if set, may fail the call.
	beforeOpen func() error
	// Unless isClosing is set, a checkpoint outlives its transfer.
	isClosing bool
}

func buildFiles(index model.LogIndex) map[string][]byte {
	files := map[string][]byte{}
	for number, size := range []int{0, 10, maxChunkBytes + 1, 20} {
		data := make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{byte(index), byte(number)}).Read(data)
		files[fmt.Sprint("file-", number)] = data
	}
	return files
}

func startTestServer(t *testing.T) *testServer {
	return startServerWithCredentials(t, rpctest.NewCredentials(t))
}

func startServerWithCredentials(t *testing.T, credentials *rpc.Credentials) *testServer {
	disk, server := vfs.NewMem(), &testServer{}
	var index model.LogIndex
	var err error
	server.source, err = NewSource(disk, "checkpoints", func(directory string) (model.AppliedPosition, error) {
		index++
		require.NoError(t, disk.MkdirAll(directory, directoryMode))
		for name, data := range buildFiles(index) {
			require.NoError(t, writeFile(disk, disk.PathJoin(directory, name), data))
		}
		return model.AppliedPosition{Index: index}, nil
	})
	require.NoError(t, err)
	server.client = rpctest.NewClient(t, credentials)
	_, server.address = rpctest.StartServer(t, credentials, func(rpcServer *rpc.Server) {
		wire.MethodOpenCheckpoint.Handle(rpcServer,
			func(_ context.Context, request *wire.OpenCheckpointRequest) (*wire.Checkpoint, error) {
				if server.beforeOpen != nil {
					if err := server.beforeOpen(); err != nil {
						return nil, err
					}
				}
				return server.source.Open(request)
			})
		wire.MethodCloseCheckpoint.Handle(rpcServer,
			func(_ context.Context, id *wire.CheckpointID) (*rpc.Empty, error) {
				if !server.isClosing {
					return &rpc.Empty{}, nil
				}
				return &rpc.Empty{}, server.source.Close(*id)
			})
		wire.MethodReadCheckpoint.HandleInline(rpcServer,
			func(request *wire.ReadCheckpointRequest, _ *buffer.Buffer, responder rpc.Responder[rpc.Empty]) {
				chunk, err := server.source.Read(request)
				server.readBytes.Add(int64(chunk.Len()))
				responder.Respond(nil, &rpc.Payload{Buffer: chunk}, err)
			})
	})
	return server
}

func (s *testServer) newReceiver(fileSystem vfs.FS) Receiver {
	vfs.Root(fileSystem).(*vfs.MemFS).TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 2 * maxChunkBytes})
	return Receiver{FS: fileSystem, Client: s.client, Verifier: new(testVerifier)}
}

// testVerifier counts the files, and accepts all but corruptName.
type testVerifier struct {
	corruptName string
	fileCount   atomic.Int64
}

func (v *testVerifier) VerifyFile(_ context.Context, fileSystem vfs.FS, path string) error {
	v.fileCount.Add(1)
	if fileSystem.PathBase(path) == v.corruptName {
		return fmt.Errorf("%s is corrupt", path)
	}
	_, err := fileSystem.Stat(path)
	return err
}

func (*testVerifier) VerifyPosition(vfs.FS, string, model.LogIndex) error { return nil }

func requireFiles(t *testing.T, fileSystem vfs.FS, directory string, index model.LogIndex) {
	t.Helper()
	names, err := fileSystem.List(directory)
	require.NoError(t, err)
	expected := buildFiles(index)
	require.Len(t, names, len(expected))
	for name, data := range expected {
		stored, err := readFile(fileSystem, fileSystem.PathJoin(directory, name))
		require.NoError(t, err)
		require.True(t, string(data) == string(stored), "content of %s", name)
	}
}

func TestFetchResumesAfterCrashAtEachStep(t *testing.T) {
	server, disk := startTestServer(t), vfs.NewCrashableMem()
	random := rand.New(rand.NewPCG(1, 1))
	var crashedDisks []*vfs.MemFS
	var mutex sync.Mutex
	observed := errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			mutex.Lock()
			defer mutex.Unlock()
			crashedDisks = append(crashedDisks,
				disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random}))
		}
		return nil
	}))
	first, err := server.newReceiver(observed).Fetch(t.Context(), server.address, "staged")
	require.NoError(t, err)
	requireFiles(t, disk.CrashClone(vfs.CrashCloneCfg{}), "staged", 1)
	totalBytes := server.readBytes.Load()

	resumedCount := 0
	for _, crashed := range crashedDisks {
		server.readBytes.Store(0)
		receiver := server.newReceiver(crashed)
		fetched, err := receiver.Fetch(t.Context(), server.address, "staged")
		require.NoError(t, err)
		require.EqualValues(t, len(fetched.Files), receiver.Verifier.(*testVerifier).fileCount.Load())
		requireFiles(t, crashed, "staged", fetched.Position.Index)
		if server.readBytes.Load() < totalBytes {
			resumedCount++
		}
	}
	require.Greater(t, resumedCount, len(crashedDisks)/4)

	// Once the checkpoint is gone, no file of it may be mixed into the next one.
	require.NoError(t, server.source.Close(first.ID))
	require.NoError(t, writeFile(disk, getRecordPath("staged"),
		codec.Marshal(stagedRecord{Address: server.address, Checkpoint: *first})))
	fetched, err := server.newReceiver(disk).Fetch(t.Context(), server.address, "staged")
	require.NoError(t, err)
	require.NotEqual(t, first.ID, fetched.ID)
	requireFiles(t, disk, "staged", fetched.Position.Index)
}

func TestSourceBoundsCheckpointsAndReads(t *testing.T) {
	source := startTestServer(t).source
	oldest, err := source.Open(&wire.OpenCheckpointRequest{})
	require.NoError(t, err)
	for _, request := range []wire.ReadCheckpointRequest{
		{Name: "../absent", Length: 1},
		{Name: "file-2", Length: maxChunkBytes + 1},
		{Name: "file-1", Offset: 5, Length: 6},
		{Name: "file-1", Offset: -1, Length: 1},
	} {
		request.ID = oldest.ID
		_, err := source.Read(&request)
		require.Error(t, err, "%+v", request)
	}
	for range maxCheckpointCount {
		_, err := source.Open(&wire.OpenCheckpointRequest{})
		require.NoError(t, err)
	}
	_, err = source.Read(&wire.ReadCheckpointRequest{ID: oldest.ID, Name: "file-1", Length: 1})
	require.Equal(t, model.CodeNotFound, model.CodeOf(err))

	for _, lease := range source.leases {
		lease.usedAt = lease.usedAt.Add(-2 * idleTimeout)
	}
	require.NoError(t, source.CloseExpired())
	names, err := source.fileSystem.List(source.directory)
	require.NoError(t, err)
	require.Empty(t, names)
}

func TestDamagedBackupIsRefused(t *testing.T) {
	server, disk := startTestServer(t), vfs.NewMem()
	writeBackup := func() error {
		_, err := server.newReceiver(disk).WriteBackup(t.Context(), []string{server.address}, "backup", true)
		return err
	}
	require.NoError(t, writeBackup())
	require.ErrorContains(t, writeBackup(), "is not empty")
	position, err := StageBackup(t.Context(), disk, "backup", "staged")
	require.NoError(t, err)
	requireFiles(t, disk, "staged", position.Index)

	for _, damage := range []struct{ path, content, expected string }{
		{"backup/index/file-1", "0123456789", "is corrupt"},
		{"backup/index/file-1", "short", "unexpected EOF"},
		{"backup/backup.json", `{"version":1,"log_index":1,"files":[{"name":"../x"}]}`, "outside its directory"},
		{"backup/backup.json", `{"version":1}`, "lacks log_index"},
		{"backup/backup.json", `{"version":2}`, "format version 2"},
		{"backup/backup.json", `{`, "parse backup.json"},
	} {
		require.NoError(t, writeFile(disk, damage.path, []byte(damage.content)))
		_, err := StageBackup(t.Context(), disk, "backup", "staged")
		require.ErrorContains(t, err, damage.expected)
	}
}

func TestFetchThatDoesNotFitWritesNothing(t *testing.T) {
	server, disk := startTestServer(t), vfs.NewMem()
	receiver := server.newReceiver(disk)
	disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: chunkBytes})
	for range 2 {
		_, err := receiver.Fetch(t.Context(), server.address, "staged")
		require.Equal(t, model.CodeDiskFull, model.CodeOf(err))
	}
	require.Zero(t, server.readBytes.Load())
	require.Len(t, server.source.leases, 1)
}

func TestFetchLeavesItsSpareBytesFree(t *testing.T) {
	server, disk := startTestServer(t), vfs.NewMem()
	receiver := server.newReceiver(disk)
	disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 1 << 30})
	_, err := receiver.Fetch(t.Context(), server.address, "measured")
	require.NoError(t, err)
	size := server.readBytes.Load()
	for index, test := range []struct {
		spareBytes, freeBytes int64
		isRefused             bool
	}{
		{1000, size + 999, true}, {1000, size + 1000, false}, {1 << 30, 2*size - 1, true}, {1 << 30, 2 * size, false},
	} {
		receiver.SpareBytes = test.spareBytes
		disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: uint64(test.freeBytes)})
		_, err := receiver.Fetch(t.Context(), server.address, fmt.Sprint("staged-", index))
		require.Equal(t, test.isRefused, model.CodeOf(err) == model.CodeDiskFull, "%+v: %v", test, err)
	}
}

func TestFetchDiscardsACopyWithACorruptFile(t *testing.T) {
	server, disk := startTestServer(t), vfs.NewMem()
	receiver := server.newReceiver(disk)
	receiver.Verifier = &testVerifier{corruptName: "file-1"}
	_, err := receiver.Fetch(t.Context(), server.address, "staged")
	require.ErrorIs(t, err, errCorruptCopy)
	_, err = disk.Stat("staged")
	require.ErrorIs(t, err, fs.ErrNotExist)
}

func TestFetchEndsWhenTheSourceHangs(t *testing.T) {
	for _, hungCall := range []string{"open", "read"} {
		t.Run(hungCall, func(t *testing.T) {
			credentials := rpctest.NewCredentials(t)
			_, address := rpctest.StartServer(t, credentials, func(server *rpc.Server) {
				wire.MethodOpenCheckpoint.Handle(server,
					func(context.Context, *wire.OpenCheckpointRequest) (*wire.Checkpoint, error) {
						if hungCall == "open" {
							<-t.Context().Done()
						}
						return &wire.Checkpoint{ID: 1, Files: []wire.CheckpointFile{{Name: "file", Size: 1}}}, nil
					})
				wire.MethodReadCheckpoint.HandleInline(server,
					func(*wire.ReadCheckpointRequest, *buffer.Buffer, rpc.Responder[rpc.Empty]) {})
			})
			receiver := (&testServer{client: rpctest.NewClient(t, credentials)}).newReceiver(vfs.NewMem())
			receiver.CallTimeout = 300 * time.Millisecond
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
			defer cancel()
			_, err := receiver.Fetch(ctx, address, "staged")
			require.Error(t, err)
			require.NoError(t, ctx.Err(), "CallTimeout did not end the transfer")
			require.ErrorIs(t, err, context.DeadlineExceeded)

			healthy := startServerWithCredentials(t, credentials)
			backup, err := receiver.WriteBackup(ctx, []string{address, healthy.address}, "backup", true)
			require.NoError(t, err, "the backup did not skip the hung member")
			names, err := receiver.FS.List("backup/" + filesDirectory)
			require.NoError(t, err)
			require.Len(t, names, len(backup.Files))
		})
	}
}

func TestFetchEndsWhenTheSourceHangsInItsVerification(t *testing.T) {
	credentials := rpctest.NewCredentials(t)
	_, address := rpctest.StartServer(t, credentials, func(server *rpc.Server) {
		wire.MethodOpenCheckpoint.Handle(server,
			func(context.Context, *wire.OpenCheckpointRequest) (*wire.Checkpoint, error) {
				return &wire.Checkpoint{ID: 1, Files: []wire.CheckpointFile{{Name: "corrupt"}}}, nil
			})
		wire.MethodVerifyIndex.HandleInline(server, func(*rpc.Empty, *buffer.Buffer, rpc.Responder[rpc.Empty]) {})
	})
	receiver := (&testServer{client: rpctest.NewClient(t, credentials)}).newReceiver(vfs.NewMem())
	receiver.CallTimeout, receiver.Verifier = 2*time.Second, &testVerifier{corruptName: "corrupt"}
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	_, err := receiver.Fetch(ctx, address, "staged")
	require.NoError(t, ctx.Err(), "CallTimeout did not end the transfer")
	require.ErrorIs(t, err, errCorruptCopy)
}

// A checkpoint of 240,000 tables takes longer to create than the first call timeout.
func TestCreationThatOutlastsTheCallTimeoutIsNotRepeated(t *testing.T) {
	server, disk := startTestServer(t), vfs.NewMem()
	create, hasStarted, mayFinish := server.source.create, make(chan struct{}), make(chan struct{})
	signalStart := sync.OnceFunc(func() { close(hasStarted) })
	server.source.create = func(directory string) (model.AppliedPosition, error) {
		signalStart()
		<-mayFinish
		return create(directory)
	}
	receiver := server.newReceiver(disk)
	receiver.ID = 1
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		<-hasStarted
		cancel()
	}()
	_, err := receiver.Fetch(ctx, server.address, "copy")
	require.Error(t, err)
	close(mayFinish)

	other, err := server.source.Open(&wire.OpenCheckpointRequest{ReceiverID: 2})
	require.NoError(t, err)
	require.EqualValues(t, 2, other.Position.Index, "another receiver gets a checkpoint of its own")
	fetched, err := receiver.Fetch(t.Context(), server.address, "copy")
	require.NoError(t, err)
	require.EqualValues(t, 1, fetched.Position.Index)
	requireFiles(t, disk, "copy", 1)

	fetched, err = receiver.Fetch(t.Context(), server.address, "copy")
	require.NoError(t, err)
	require.EqualValues(t, 3, fetched.Position.Index, "a checkpoint that was read is not given again")
}
