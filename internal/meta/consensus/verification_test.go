package consensus

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/wire"
)

func TestFailedCheckpointFailsVerification(t *testing.T) {
	t.Parallel()
	for failure, isCorrupt := range map[error]bool{errors.New("damaged write-ahead log"): true, syscall.EMFILE: false} {
		g := startEmptyGroup(t, 0)
		var isFailing atomic.Bool
		g.addNode(Config{Directory: "raft",
			FS: errorfs.Wrap(newTestDisk(50<<30), errorfs.InjectorFunc(func(operation errorfs.Op) error {
				isCheckpoint := operation.Kind == errorfs.OpCreate && strings.Contains(operation.Path, verificationName)
				if isFailing.Load() && isCheckpoint {
					return failure
				}
				return nil
			}))})
		g.bootstrap()
		isFailing.Store(true)
		index, err := callLeader(g, wire.MethodRequestChecksum, rpc.Empty{})
		require.NoError(t, err)
		var member wire.MemberStatus
		g.waitUntil("the checksum is listed", func() bool {
			members, err := callLeader(g, wire.MethodListMembers, rpc.Empty{})
			require.NoError(t, err)
			member = (*members)[0]
			return member.Checksum.Index == uint64(*index)
		})
		require.True(t, member.Checksum.IsUnreadable, "%v", failure)
		require.Equal(t, isCorrupt, member.IsCorrupt, "%v", failure)
	}
}

func TestRemovalJustAfterCrashOfAnotherMemberIsRefused(t *testing.T) {
	t.Parallel()
	g := startGroup(t, 3)
	g.commit("a")
	leader, crashed := g.waitForLeader(), g.findFollower()
	g.stop(crashed)
	for _, m := range g.members {
		if m != leader && m != crashed {
			_, err := callLeader(g, wire.MethodRemoveMember, m.config.Name)
			require.ErrorContains(t, err, "which is no majority")
		}
	}
	g.commit("b")
}
