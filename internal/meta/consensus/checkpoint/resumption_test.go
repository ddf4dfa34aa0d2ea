package checkpoint

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/wire"
)

const testFileBytes = 100

// linkingServer serves hard links to the files in database. A checkpoint's index counts the creations.
type linkingServer struct {
	*testServer
	t             *testing.T
	database      string
	creationCount atomic.Uint64
}

func startLinkingServer(t *testing.T) *linkingServer {
	server := &linkingServer{testServer: startTestServer(t), t: t, database: t.TempDir()}
	server.isClosing = true
	var err error
	server.source, err = NewSource(vfs.Default, t.TempDir(), func(directory string) (model.AppliedPosition, error) {
		_, err := vfs.Clone(vfs.Default, vfs.Default, server.database, directory, vfs.CloneTryLink)
		return model.AppliedPosition{Index: model.LogIndex(server.creationCount.Add(1))}, err
	})
	require.NoError(t, err)
	server.writeFiles(1, "kept.sst", "compacted.sst", "reused.sst", "MANIFEST")
	return server
}

func (s *linkingServer) writeFiles(version byte, names ...string) {
	for _, name := range names {
		path := filepath.Join(s.database, name)
		require.NoError(s.t, os.RemoveAll(path))
		require.NoError(s.t, os.WriteFile(path, bytes.Repeat([]byte{version}, testFileBytes), 0o600))
		require.NoError(s.t, os.Chtimes(path, time.Time{}, time.Unix(int64(version), 0)))
	}
}

// compactTables leaves one of four files unchanged.
func (s *linkingServer) compactTables() {
	require.NoError(s.t, os.Remove(filepath.Join(s.database, "compacted.sst")))
	s.writeFiles(2, "reused.sst", "new.sst", "MANIFEST")
}

// stageTransfer leaves a transfer from address that was interrupted just before its end, and drops its checkpoint.
func (s *linkingServer) stageTransfer(fileSystem vfs.FS, directory, address string) {
	opened, err := s.source.Open(&wire.OpenCheckpointRequest{})
	require.NoError(s.t, err)
	record := stagedRecord{Address: address, Checkpoint: *opened}
	require.NoError(s.t, replaceStagedRecord(fileSystem, directory, nil, record))
	_, err = vfs.Clone(vfs.Default, fileSystem, s.database, directory, vfs.CloneTryLink, vfs.CloneSync)
	require.NoError(s.t, errors.Join(err, syncParent(fileSystem, directory)))
	count, err := s.source.Evict()
	require.NoError(s.t, err)
	require.Equal(s.t, 1, count)
}

func (s *linkingServer) requireCopy(fileSystem vfs.FS, directory string) {
	expectedNames, expectedErr := vfs.Default.List(s.database)
	names, err := fileSystem.List(directory)
	require.NoError(s.t, errors.Join(err, expectedErr))
	require.ElementsMatch(s.t, expectedNames, names)
	for _, name := range names {
		expected, expectedErr := os.ReadFile(filepath.Join(s.database, name))
		actual, err := readFile(fileSystem, filepath.Join(directory, name))
		require.NoError(s.t, errors.Join(err, expectedErr))
		require.Equal(s.t, expected, actual, name)
	}
}

func TestFetchKeepsOnlyTheUnchangedTablesOfTheSameSource(t *testing.T) {
	for isSameSource, expectedFileCount := range map[bool]int{true: 3, false: 4} {
		server, disk := startLinkingServer(t), vfs.NewMem()
		address := "another-member"
		if isSameSource {
			address = server.address
		}
		server.stageTransfer(disk, "staged", address)
		server.compactTables()
		_, err := server.newReceiver(disk).Fetch(t.Context(), server.address, "staged")
		require.NoError(t, err)
		require.EqualValues(t, expectedFileCount*testFileBytes, server.readBytes.Load())
		server.requireCopy(disk, "staged")
	}
}

func TestCrashDuringAChangeOfTheCheckpointMixesNoFiles(t *testing.T) {
	server, disk, random := startLinkingServer(t), vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1))
	server.stageTransfer(disk, "staged", server.address)
	server.compactTables()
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
	_, err := server.newReceiver(observed).Fetch(t.Context(), server.address, "staged")
	require.NoError(t, err)
	for _, crashed := range crashedDisks {
		_, err := server.newReceiver(crashed).Fetch(t.Context(), server.address, "staged")
		require.NoError(t, err)
		server.requireCopy(crashed, "staged")
	}
}

func TestLargeTransferWaitsForItsRestartingSource(t *testing.T) {
	server, directory := startLinkingServer(t), filepath.Join(t.TempDir(), "staged")
	// The file is sparse, and both sides link it.
	require.NoError(t, os.Truncate(filepath.Join(server.database, "kept.sst"), 64<<30))
	server.stageTransfer(vfs.Default, directory, server.address)
	server.compactTables()
	var openCount atomic.Int64
	server.beforeOpen = func() error {
		if openCount.Add(1) == 1 {
			return model.Errorf(model.CodeUnavailable, "the member is starting")
		}
		return nil
	}
	receiver := Receiver{FS: vfs.Default, Client: server.client, Verifier: new(testVerifier)}
	receiver.PrefersRecordedSource = true
	_, err := receiver.Fetch(t.Context(), startTestServer(t).address, directory)
	require.NoError(t, err)
	require.EqualValues(t, 3*testFileBytes, server.readBytes.Load())
}

func TestSmallTransferGivesUpItsSourceAtOnce(t *testing.T) {
	server, disk := startLinkingServer(t), vfs.NewMem()
	server.stageTransfer(disk, "staged", server.address)
	var openCount atomic.Int64
	server.beforeOpen = func() error {
		openCount.Add(1)
		return model.Errorf(model.CodeUnavailable, "the member is starting")
	}
	_, err := server.newReceiver(disk).Fetch(t.Context(), server.address, "staged")
	require.ErrorContains(t, err, "the member is starting")
	require.EqualValues(t, 1, openCount.Load())
}

// blockingVerifier does not complete the first checkpoint of server.
type blockingVerifier struct {
	testVerifier
	server *linkingServer
}

func (v *blockingVerifier) VerifyFile(ctx context.Context, fileSystem vfs.FS, path string) error {
	if v.server.creationCount.Load() == 1 && fileSystem.PathBase(path) == "MANIFEST" {
		<-ctx.Done()
	}
	return ctx.Err()
}

func TestRefreshReleasesTheCheckpointAndContinuesFromANewOne(t *testing.T) {
	server, disk := startLinkingServer(t), vfs.NewMem()
	server.beforeOpen = func() error {
		if server.creationCount.Load() == 1 {
			server.compactTables()
		}
		return nil
	}
	receiver := server.newReceiver(disk)
	receiver.Verifier, receiver.RefreshInterval = &blockingVerifier{server: server}, 100*time.Millisecond
	fetched, err := receiver.Fetch(t.Context(), server.address, "staged")
	require.NoError(t, err)
	require.Greater(t, fetched.Position.Index, model.LogIndex(1))
	server.requireCopy(disk, "staged")
	require.Empty(t, server.source.listLeases())
}

func TestRefreshesEndWhenOneLosesHalfOfItsRound(t *testing.T) {
	var policy refreshPolicy
	require.True(t, policy.beginRound(1000, 0))
	require.True(t, policy.beginRound(1100, 10), "a round after a failure says nothing about refreshes")
	policy.isAfterRefresh = true
	require.True(t, policy.beginRound(1049, 110))
	policy.isAfterRefresh = true
	require.False(t, policy.beginRound(999, 210))
	require.False(t, policy.beginRound(10, 2000))
}
