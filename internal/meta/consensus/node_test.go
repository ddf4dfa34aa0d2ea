package consensus

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/wire"
	"photostore/internal/meta/consensus/checkpoint"
	"photostore/internal/meta/consensus/replicatest"
)

func TestConcurrentProposalsAreVisibleOnEveryMember(t *testing.T) {
	t.Parallel()
	g := startGroup(t, 3)
	var clients sync.WaitGroup
	for client := range 16 {
		clients.Go(func() {
			for sequence := range 30 {
				value := fmt.Sprint(client, "/", sequence)
				var result []byte
				assert.NoError(t, g.retryOnLeader(func(leader *testMember) (err error) {
					result, _, err = leader.Propose(t.Context(), []byte(value))
					return err
				}))
				length, err := strconv.Atoi(string(result))
				assert.NoError(t, err)
				assert.Equal(t, value, g.readValues(g.members[sequence%3])[length-1])
			}
		})
	}
	clients.Wait()
}

func TestBootstrapRefusesBadMembers(t *testing.T) {
	t.Parallel()
	g := startEmptyGroup(t, 3)
	addresses, first := g.listAddresses(), g.members[0]
	require.ErrorContains(t, first.CheckReady(), "photostore init")
	g.stop(g.members[2])
	for expected, addresses := range map[string][]string{
		"no metadata node answers":    addresses,
		"do not include":              addresses[1:2],
		"has the name or the address": {addresses[0], addresses[1], addresses[1]},
	} {
		_, err := first.Bootstrap(t.Context(), addresses, nil)
		require.ErrorContains(t, err, expected)
	}
	g.start(g.members[2])
	g.bootstrap()

	// One wiped member must not become a second cluster.
	g.stop(first)
	first.config.FS = newTestDisk(50 << 30)
	g.start(first)
	_, err := first.Bootstrap(t.Context(), addresses, nil)
	require.ErrorContains(t, err, "already belongs to a cluster")
	require.Equal(t, []string{"first"}, g.readValues(first))
}

func TestRollingRestartEndsLeadership(t *testing.T) {
	t.Parallel()
	g := startGroup(t, 3)
	for round := range 3 {
		leader := g.waitForLeader()
		termCtx, err := leader.WaitForLeadership(t.Context())
		require.NoError(t, err)
		g.commit(fmt.Sprint(round))
		g.stop(leader)
		<-termCtx.Done()
		g.start(leader)
		require.Contains(t, g.readValues(leader), fmt.Sprint(round))
	}
}

func TestMemberMethods(t *testing.T) {
	t.Parallel()
	g := startGroup(t, 3)
	g.commit("before")
	joiner := g.addNode(Config{})
	added, err := callLeader(g, wire.MethodAddMember, joiner.config.Address)
	require.NoError(t, err)
	require.Equal(t, "meta-4", added.Name)
	require.Contains(t, g.readValues(joiner), "before")
	g.waitUntil("the leader has promoted meta-4", func() bool {
		members, err := callLeader(g, wire.MethodListMembers, rpc.Empty{})
		require.NoError(t, err)
		for _, member := range *members {
			if member.IsLearner {
				return false
			}
		}
		return true
	})

	_, err = callLeader(g, wire.MethodTransferLeadership, "meta-4")
	require.NoError(t, err)
	_, err = callLeader(g, wire.MethodRemoveMember, "meta-4")
	require.NoError(t, err)
	index, err := callLeader(g, wire.MethodRequestChecksum, rpc.Empty{})
	require.NoError(t, err)
	g.waitUntil("three equal checksums are listed", func() bool {
		members, err := callLeader(g, wire.MethodListMembers, rpc.Empty{})
		require.NoError(t, err)
		require.Len(t, *members, 3)
		first := (*members)[0].Checksum
		return first.Index == uint64(*index) && first == (*members)[1].Checksum && first == (*members)[2].Checksum
	})
	require.Error(t, joiner.CheckReady())
}

// slowVerifier prolongs a transfer by three truncations of the log.
type slowVerifier struct{ replicatest.Verifier }

func (v slowVerifier) VerifyPosition(fileSystem vfs.FS, directory string, logIndex model.LogIndex) error {
	time.Sleep(3 * maintenanceInterval)
	return v.Verifier.VerifyPosition(fileSystem, directory, logIndex)
}

func TestOneSnapshotSufficesWhileLogIsTruncated(t *testing.T) {
	t.Parallel()
	g := startEmptyGroup(t, 0)
	for range 3 {
		g.addNode(Config{RetainedLogBytes: 4 << 10})
	}
	g.bootstrap()
	g.commit(strings.Repeat("x", 4<<20))
	g.commit(strings.Repeat("y", 8<<10))
	g.waitUntil("the log is truncated", func() bool { return g.waitForLeader().storage.GetLogSize() < 1<<20 })

	// The transfer takes three seconds, in which the log would be truncated three times.
	joiner := g.addNode(Config{Verifier: slowVerifier{}})
	_, err := callLeader(g, wire.MethodAddMember, joiner.config.Address)
	require.NoError(t, err)
	g.waitUntil("the member votes", func() bool {
		g.commit(strings.Repeat("z", 256))
		return joiner.CheckReady() == nil
	})
	require.Equal(t, 1, joiner.GetStatus().InstallCount)
}

func TestLowDiskIsReportedAndCommitsContinue(t *testing.T) {
	t.Parallel()
	g := startGroup(t, 3)
	disk := g.findFollower().config.FS.(*vfs.MemFS)
	disk.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: 1 << 30})
	g.waitUntil("the leader refuses new data", func() bool {
		return model.CodeOf(g.waitForLeader().CheckDiskSpace()) == model.CodeDiskFull
	})
	g.commit("delete")
	disk.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 100 << 30, AvailBytes: 3 << 30})
	g.waitUntil("the leader takes new data", func() bool { return g.waitForLeader().CheckDiskSpace() == nil })
}

func TestStateMachineErrorStopsNode(t *testing.T) {
	t.Parallel()
	g := startEmptyGroup(t, 0)
	var isFailing atomic.Bool
	failure := errors.New("injected failure")
	m := g.addNode(Config{RetainedLogBytes: 1, Directory: "raft",
		FS: errorfs.Wrap(newTestDisk(50<<30), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isFailing.Load() && operation.Kind == errorfs.OpFileSync && strings.HasPrefix(operation.Path, "state") {
				return failure
			}
			return nil
		}))})
	g.bootstrap()
	g.commit("a")
	isFailing.Store(true)
	g.waitUntil("the node stops", func() bool {
		_, _, err := m.Propose(t.Context(), []byte("b"))
		return err != nil
	})
	<-m.Done()
	require.ErrorIs(t, m.Err(), failure)
	require.Equal(t, model.CodeUnavailable, model.CodeOf(m.CheckReady()))
}

func TestBackupAndRestore(t *testing.T) {
	t.Parallel()
	g := startGroup(t, 3)
	g.commit("before")
	expected := g.readValues(g.members[0])
	target := startEmptyGroup(t, 3)
	receiver := checkpoint.Receiver{
		FS: target.members[0].config.FS, Client: g.client,
		Verifier: replicatest.Verifier{},
	}
	_, err := receiver.WriteBackup(t.Context(), g.listAddresses(), "backup", true)
	require.NoError(t, err)
	g.commit("after")
	require.ErrorContains(t, g.restoreBackup(t.Context(), "backup"), "need empty nodes")

	require.ErrorContains(t, target.restoreBackup(t.Context(), "absent"),
		"not a complete backup")
	require.NoError(t, target.restoreBackup(t.Context(), "backup"))
	for _, m := range target.members {
		// A witness from the old group is ahead of the new log, and must block nothing.
		m.ObserveWitness(g.waitForLeader().GetStatus().Witness)
		require.Equal(t, expected, target.readValues(m))
		require.Equal(t, 1, m.machine.GetLineage())
	}
	target.stop(target.waitForLeader())
	target.commit("restored")

	g.stop(g.members[1])
	g.stop(g.members[2])
	_, err = receiver.WriteBackup(t.Context(), g.listAddresses(), "stale", true)
	require.ErrorContains(t, err, "no metadata node provided an intact checkpoint")
	_, err = receiver.WriteBackup(t.Context(), g.listAddresses(), "stale", false)
	require.NoError(t, err)
}

func TestDirectoryOfAnotherMemberIsRefused(t *testing.T) {
	t.Parallel()
	g := startGroup(t, 1)
	owner := g.members[0]
	g.stop(owner)
	renamed, moved := owner.config, owner.config
	renamed.Name, moved.Address = "other", "127.0.0.1:1"
	for _, config := range []Config{renamed, moved} {
		config.StateMachine = owner.machine
		_, err := Open(config)
		require.ErrorContains(t, err, `belongs to member "meta-1"`)
	}
	g.start(owner)
	require.Equal(t, []string{"first"}, g.readValues(owner))
}
