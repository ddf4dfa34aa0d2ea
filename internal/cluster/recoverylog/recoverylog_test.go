package recoverylog

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/model"
)

func TestSealedEntriesOpenOnlyUnchanged(t *testing.T) {
	key := model.GenerateDataKey()
	entries := []model.LogEntry{{ID: model.EntryID{Term: 7, Index: 3}, Proposal: make([]byte, 100_000)}}
	sealed := SealEntries(&key, entries)
	opened, err := sealed.Open(&key)
	require.NoError(t, err)
	assert.Equal(t, entries, opened)

	sealed.Ciphertext[70_000] ^= 1
	_, err = sealed.Open(&key)
	assert.Equal(t, model.CodeBlobCorrupt, model.CodeOf(err))
}

func TestEverySealQuorumIntersectsEveryWriteQuorum(t *testing.T) {
	set := NodeSet{QuorumSize: 3}
	for index := range 9 {
		set.Nodes = append(set.Nodes, Node{Tail: TailID(index), Domain: index % 3})
	}
	selectNodes := func(mask int) func(Node) bool { return func(node Node) bool { return mask>>node.Tail&1 == 1 } }
	const firstDomain, allNodes = 0b001001001, 0b111111111
	assert.False(t, set.IsWriteQuorum(selectNodes(firstDomain)))
	assert.True(t, set.IsWriteQuorum(selectNodes(0b000001011)))
	assert.True(t, set.IsSealQuorum(selectNodes(allNodes&^firstDomain)))
	for sealMask := range allNodes + 1 {
		for writeMask := range allNodes + 1 {
			if sealMask&writeMask == 0 {
				require.False(t, set.IsSealQuorum(selectNodes(sealMask)) && set.IsWriteQuorum(selectNodes(writeMask)))
			}
		}
	}
}

func TestLargeSetToleratesADomainAndOneNode(t *testing.T) {
	for nodeCount, isWide := range map[int]bool{3: false, 6: false, 8: false, 9: true, 12: true} {
		var nodes []Node
		for index := range nodeCount {
			nodes = append(nodes, Node{Tail: TailID(index), Domain: index % 3})
		}
		set := NewNodeSet(nodes, 3)
		isRunning := func(node Node) bool { return node.Domain != 0 && node.Tail != 1 }
		assert.Equal(t, isWide, set.IsWide, "%d nodes", nodeCount)
		assert.Equal(t, isWide, set.IsSealQuorum(isRunning), "%d nodes", nodeCount)
		assert.Equal(t, nodeCount > 3, set.IsWriteQuorum(isRunning), "%d nodes", nodeCount)
	}
}

func TestSetWithASpareNodeIsSealedAfterTheLossesThatABlobSurvives(t *testing.T) {
	for replicaCount := 1; replicaCount <= 7; replicaCount++ {
		for nodeCount := replicaCount + 1; nodeCount <= 4*replicaCount; nodeCount++ {
			var nodes []Node
			for index := range nodeCount {
				nodes = append(nodes, Node{Tail: TailID(index), Domain: index})
			}
			set := NewNodeSet(nodes, replicaCount)
			assert.True(t, set.IsSealQuorum(func(node Node) bool { return node.Domain >= replicaCount-1 }),
				"%d nodes, %d replicas", nodeCount, replicaCount)
			assert.True(t, set.IsWriteQuorum(func(node Node) bool { return node.Domain < replicaCount }),
				"%d nodes, %d replicas", nodeCount, replicaCount)
		}
	}
}
