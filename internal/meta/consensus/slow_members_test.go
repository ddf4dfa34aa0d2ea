package consensus

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"photostore/internal/cluster/statusapi"
)

// Package slowness tests the decision. This test covers the measurements and the transfer.
func TestLeaderWithSlowSyncsHandsOverAndIsNamed(t *testing.T) {
	t.Parallel()
	// The delay is too short to count as a stall.
	const syncDelay = 600 * time.Millisecond
	var slow atomic.Pointer[testMember]
	g := startEmptyGroup(t, 0)
	for index := range 3 {
		g.addNode(Config{Directory: "raft", FS: errorfs.Wrap(newTestDisk(50<<30),
			errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if m := slow.Load(); m != nil && m == g.members[index] && operation.Kind == errorfs.OpFileSyncData {
					time.Sleep(syncDelay)
				}
				return nil
			}))})
	}
	g.bootstrap()
	slow.Store(g.waitForLeader())
	defer slow.Store(nil)
	isNamed := func(member statusapi.MetaNodeStatus) bool {
		return member.Name == slow.Load().config.Name && member.Slowness != "" && member.Role == "follower"
	}
	g.waitUntil("another leader names the slow member", func() bool {
		g.commit("value")
		return slices.ContainsFunc(g.waitForLeader().ListMembers(), isNamed)
	})
}
