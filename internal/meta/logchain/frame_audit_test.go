package logchain

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
	"photostore/internal/cluster/wire"
)

// auditedTails is a set of four log nodes with a write quorum of three. Its newest segment ends at entry 10.
type auditedTails struct {
	set    recoverylog.NodeSet
	end    recoverylog.FrameHeader
	states []*wire.TailState
	audit  *frameAudit
	// requestedIndexes has the argument of each read of the inventories in the last audit.
	requestedIndexes []uint64
}

func newAuditedTails() *auditedTails {
	a := &auditedTails{}
	a.end.Last, a.end.NewestSegment.Last = model.EntryID{Index: 10}, model.EntryID{Index: 10}
	var nodes []recoverylog.Node
	for index := range 4 {
		nodes = append(nodes, recoverylog.Node{Tail: recoverylog.TailID(index + 1), Domain: index})
		a.states = append(a.states,
			&wire.TailState{Tail: nodes[index].Tail, Newest: new(a.end), Inventory: &wire.TailInventory{LoadID: 1}})
	}
	a.set = recoverylog.NewNodeSet(nodes, 3)
	return a
}

func (a *auditedTails) appendFrame(last uint64, nodeIndexes ...int) {
	entries := wire.EntryRange{Previous: a.end.Last.Index, Last: last}
	a.end.Last.Index = last
	for _, index := range nodeIndexes {
		state := a.states[index]
		state.Newest, state.Inventory.Ranges = new(a.end), append(state.Inventory.Ranges, entries)
	}
}

func (a *auditedTails) rollBack(nodeIndex int) {
	a.states[nodeIndex].Inventory = &wire.TailInventory{LoadID: a.states[nodeIndex].Inventory.LoadID + 1}
}

// runAudit returns underReplicatedIndex, missingIndex and lostIndex.
func (a *auditedTails) runAudit(silentIndexes ...int) []uint64 {
	a.requestedIndexes = nil
	a.audit = computeFrameAudit(a.audit, &a.end, []indexcmd.LogNodeChange{{Nodes: a.set}},
		func(afterIndex uint64) (states []*wire.TailState, _ bool) {
			a.requestedIndexes = append(a.requestedIndexes, afterIndex)
			for index, state := range a.states {
				if !slices.Contains(silentIndexes, index) {
					states = append(states, state)
				}
			}
			return states, len(silentIndexes) > 0
		})
	return []uint64{a.audit.underReplicatedIndex, a.audit.missingIndex, a.audit.lostIndex}
}

func TestFrameAuditReadsOnlyNewFramesOfUnchangedFiles(t *testing.T) {
	a := newAuditedTails()
	a.appendFrame(15, 0, 1, 2)
	require.Equal(t, []uint64{0, 0, 0}, a.runAudit())
	a.appendFrame(20, 1, 2, 3)
	require.Equal(t, []uint64{0, 0, 0}, a.runAudit())
	require.Equal(t, []uint64{15}, a.requestedIndexes)
}

func TestFrameAuditFindsTheCopiesThatARollbackHasLost(t *testing.T) {
	a := newAuditedTails()
	a.appendFrame(15, 0, 1, 2)
	a.appendFrame(20, 1, 2, 3)
	a.runAudit()
	a.rollBack(0)
	require.Equal(t, []uint64{15, 0, 0}, a.runAudit())
	require.Equal(t, []uint64{15, 0, 0}, a.runAudit(), "the result lasts")
	a.rollBack(1)
	a.rollBack(2)
	require.Equal(t, []uint64{20, 15, 15}, a.runAudit())
	require.Equal(t, []uint64{20, 20, 15}, a.runAudit(0, 1, 2, 3), "silence neither proves nor refutes a loss")
}

func TestFrameAuditFindsSkippedEntries(t *testing.T) {
	a := newAuditedTails()
	a.runAudit()
	a.appendFrame(15)
	a.appendFrame(20, 0, 1, 2)
	require.Equal(t, []uint64{15, 15, 15}, a.runAudit())
}

func TestFrameAuditForgetsTheSilenceOfNodesThatReturn(t *testing.T) {
	a := newAuditedTails()
	a.appendFrame(15, 0, 1, 2)
	require.Equal(t, []uint64{15, 15, 0}, a.runAudit(0, 1, 2))
	require.Equal(t, []uint64{0, 0, 0}, a.runAudit())
}

func TestFrameAuditAllowsForASegmentThatALaterFrameNames(t *testing.T) {
	a := newAuditedTails()
	a.appendFrame(15, 0, 1, 2)
	for _, state := range a.states[:3] {
		state.Newest.NewestSegment.Last.Index, state.Inventory.Ranges = 15, nil
	}
	require.Equal(t, []uint64{0, 0, 0}, a.runAudit())
}

func TestFrameAuditTrustsTheNewestFrameOfANodeWithoutAnInventory(t *testing.T) {
	a := newAuditedTails()
	a.appendFrame(15, 0, 1, 2)
	for _, state := range a.states {
		state.Inventory = nil
	}
	require.Equal(t, []uint64{0, 0, 0}, a.runAudit())
}
