package apply

import (
	"cmp"

	"photostore/internal/cluster/model"
)

// recordRevival tells the proof of deletion that m brings back an object or tags of an earlier time, which somebody
// may have deleted on purpose. It precedes the writes of m.
func (t *Transaction) recordRevival(m *mutation) {
	version := m.added
	if m.edited != nil && t.isRewindCommand() && m.setsTags && len(m.edited.Attributes.Tags) > 0 {
		version = &m.edited.Object
	}
	if t.Format < model.Format6 || version == nil || version.IsDeleteMarker {
		return
	}
	if t.isRewindCommand() {
		version.Origin.UndoTarget = t.Rewinds[t.findUnfinishedRewind(t.batch.command.Rewind)].Request.Target
	}
	if target := version.Origin.UndoTarget; target != 0 {
		version.Origin.IsKnown = true
		t.Settings.RevivalChangedAt = t.batch.time
		t.Settings.EarliestUndoTarget = min(cmp.Or(t.Settings.EarliestUndoTarget, target), target)
	}
}
