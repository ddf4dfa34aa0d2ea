package indexcmd

import (
	"slices"

	"photostore/internal/cluster/model"
	"photostore/internal/cluster/recoverylog"
)

// SetLogNodes appends a set of log nodes. It needs model.Format5, and only the leader proposes it.
type SetLogNodes struct {
	Nodes recoverylog.NodeSet `cbor:"1,keyasint"`
	// Replaces is LogNodes.ChangedAt of the present set. Any other value fails with model.CodeConflict.
	Replaces model.LogIndex `cbor:"2,keyasint,omitempty"`
	// KeepsEarlierSets must be set unless the recovery log is known to have stored the entry at Replaces.
	KeepsEarlierSets bool `cbor:"720,keyasint,omitempty"`
	// FirstEpoch becomes LogNodes.FirstEpoch if Replaces is zero.
	FirstEpoch recoverylog.Epoch `cbor:"721,keyasint,omitempty"`
}

// AbandonLogNodes is an operator's decision that the log may leave the present and the earlier sets without their
// quorums. It needs model.Format5.
type AbandonLogNodes struct {
	// MayHaveLostChanges means that they may hold entries which this log lacks. The index then records
	// model.Settings.PossibleLossAt, and turns collection off (invariant I10).
	MayHaveLostChanges bool `cbor:"1,keyasint,omitempty"`
	// WallTime is the leader's clock, in milliseconds since the Unix epoch. It needs model.Format6.
	WallTime int64 `cbor:"1520,keyasint,omitempty"`
}

// LogNodeChange is a set that is in force after the entry at Index.
type LogNodeChange struct {
	Nodes recoverylog.NodeSet `cbor:"720,keyasint"`
	Index model.LogIndex      `cbor:"721,keyasint"`
}

// LogNodes lists every set that may still get a frame. It is replaced, never modified.
type LogNodes struct {
	// Current is in force after the entry at ChangedAt, which is zero before the first set.
	Current   recoverylog.NodeSet `cbor:"1,keyasint"`
	ChangedAt model.LogIndex      `cbor:"2,keyasint,omitempty"`
	// Former, unless empty, was in force after the entry at FormerChangedAt, which the recovery log has stored.
	Former          recoverylog.NodeSet `cbor:"3,keyasint"`
	FormerChangedAt model.LogIndex      `cbor:"4,keyasint,omitempty"`
	// Intermediate has the sets between Former and Current. Each was replaced before its entry was known to be stored.
	Intermediate []LogNodeChange `cbor:"720,keyasint,omitempty"`
	// FirstEpoch, unless zero, is the epoch in which the log of this lineage begins. It ends when Former is set.
	FirstEpoch recoverylog.Epoch `cbor:"721,keyasint,omitempty"`
	// AbandonedAt is the index of the last AbandonLogNodes, or zero.
	AbandonedAt model.LogIndex `cbor:"722,keyasint,omitempty"`
}

// BuildSuccessor returns the result of command at index.
func (n *LogNodes) BuildSuccessor(command *SetLogNodes, index model.LogIndex) LogNodes {
	next := *n
	next.Current, next.ChangedAt = command.Nodes, index
	switch {
	case n.ChangedAt == 0:
		next.FirstEpoch = command.FirstEpoch
	case command.KeepsEarlierSets:
		next.Intermediate = append(slices.Clip(n.Intermediate), LogNodeChange{n.Current, n.ChangedAt})
	default:
		next.Former, next.FormerChangedAt, next.Intermediate, next.FirstEpoch = n.Current, n.ChangedAt, nil, 0
	}
	return next
}

// ListChanges returns the sets in the order of the log. It has at least Current.
func (n *LogNodes) ListChanges() []LogNodeChange {
	changes := make([]LogNodeChange, 0, len(n.Intermediate)+2)
	if n.FormerChangedAt != 0 {
		changes = append(changes, LogNodeChange{n.Former, n.FormerChangedAt})
	}
	return append(append(changes, n.Intermediate...), LogNodeChange{n.Current, n.ChangedAt})
}

// GetEarliestIndex returns the index of the first of ListChanges. No frame begins before it any more.
func (n *LogNodes) GetEarliestIndex() model.LogIndex {
	switch {
	case n.FormerChangedAt != 0:
		return n.FormerChangedAt
	case len(n.Intermediate) > 0:
		return n.Intermediate[0].Index
	}
	return n.ChangedAt
}

// ListChangesFrom returns the set that is in force after the entry at index, and then the later ones. The index is at
// least GetEarliestIndex.
func (n *LogNodes) ListChangesFrom(index model.LogIndex) []LogNodeChange {
	changes := n.ListChanges()
	for len(changes) > 1 && changes[1].Index <= index {
		changes = changes[1:]
	}
	return changes
}

// GetSetAfter returns the first set of ListChangesFrom.
func (n *LogNodes) GetSetAfter(index model.LogIndex) recoverylog.NodeSet {
	return n.ListChangesFrom(index)[0].Nodes
}

// IsAbandoned reports whether an operator has given up the set that was chosen at index. That takes effect only
// once another set follows it.
func (n *LogNodes) IsAbandoned(index model.LogIndex) bool {
	return index < n.AbandonedAt && n.AbandonedAt < n.ChangedAt
}
