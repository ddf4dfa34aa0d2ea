package indexcmd

import (
	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
)

// SetLogNodes replaces the log nodes. It needs model.Format5, and only the leader proposes it.
type SetLogNodes struct {
	Nodes recoverylog.NodeSet `cbor:"1,keyasint"`
	// Replaces is LogNodes.ChangedAt of the present set. Any other value fails with model.CodeConflict.
	// The recovery log must have stored that entry, so that at most one change is ever unstored.
	Replaces model.LogIndex `cbor:"2,keyasint,omitempty"`
}

// ResetLogNodes gives up the log nodes on an operator's decision. It needs model.Format5.
type ResetLogNodes struct {
	// MayHaveLostChanges means that they may hold entries which this log lacks. The index then records
	// model.Settings.PossibleLossAt, and turns collection off (invariant I10).
	MayHaveLostChanges bool `cbor:"1,keyasint,omitempty"`
}

// LogNodes is the result of the last two SetLogNodes. It is replaced, never modified.
type LogNodes struct {
	// Current is in force after the entry at ChangedAt, which is zero before the first set.
	Current   recoverylog.NodeSet `cbor:"1,keyasint"`
	ChangedAt model.LogIndex      `cbor:"2,keyasint,omitempty"`
	// Former was in force after the entry at FormerChangedAt, which the recovery log has stored.
	Former          recoverylog.NodeSet `cbor:"3,keyasint"`
	FormerChangedAt model.LogIndex      `cbor:"4,keyasint,omitempty"`
}

// GetSetAfter returns the set that is in force after the entry at index, which is at least FormerChangedAt.
func (n *LogNodes) GetSetAfter(index model.LogIndex) recoverylog.NodeSet {
	if index < n.ChangedAt {
		return n.Former
	}
	return n.Current
}
