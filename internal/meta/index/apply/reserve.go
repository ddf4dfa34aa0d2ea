package apply

import (
	"slices"

	"photostore/internal/base/codec"
	"photostore/internal/cluster/model"
)

// While model.Settings.IndexFull is set, uploads are refused. Some other commands add rows too, but are needed then:
// a delete marker hides an object, and a lifecycle rule or a new access key may be what frees the space. They share a
// budget for each shortage, in which the less urgent ones stop first. A command that frees as much as it adds is never
// refused.
const (
	// maxIdleMarkerBytes applies to a marker that hides no object, and maxMarkerBytes to the others.
	maxIdleMarkerBytes = 4 << 20
	maxMarkerBytes     = 12 << 20
	maxReserveBytes    = 16 << 20
	// rowOverheadBytes estimates a marker or an event without its key.
	rowOverheadBytes = 100
	// changeRowBytes estimates a row of rows.TableRecentChange.
	changeRowBytes = 25
	// maxTransientBacklog is the number of events up to which a destination counts as keeping up.
	maxTransientBacklog = 10_000
)

var errReserveUsed = model.Errorf(model.CodeDiskFull, "a metadata disk is nearly full, and has no space left for "+
	"delete markers, settings or undelivered events; delete versions by their IDs, or free space on that disk")

// checkReserve returns the bytes to add to Header.UsedReserveBytes once the command has passed its other checks.
func (t *Transaction) checkReserve(limitBytes int64, measureGrowth func() int) (int64, error) {
	if !t.Settings.IndexFull || t.Format < model.Format6 {
		return 0, nil
	}
	growth := int64(max(0, measureGrowth()))
	if growth > 0 && t.UsedReserveBytes+growth > limitBytes {
		return 0, errReserveUsed
	}
	return growth, nil
}

// checkMutationReserve is checkReserve for the rows that m adds, less the one that it removes.
func (t *Transaction) checkMutationReserve(m *mutation) (int64, error) {
	limitBytes, rowCount := int64(maxReserveBytes), 0
	if m.added != nil && m.added.IsDeleteMarker {
		if limitBytes, rowCount = maxMarkerBytes, 1; m.key.current == nil {
			limitBytes = maxIdleMarkerBytes
		}
	}
	if m.destroyed != nil {
		rowCount--
	}
	return t.checkReserve(limitBytes, func() int {
		return (rowCount + t.countBackloggedEvents(m)) * (len(m.key.Key) + rowOverheadBytes)
	})
}

// tryReserveIdleDeletes reports whether the batch may add its rows to rows.TableRecentChange. Only a delete that finds
// nothing is charged, because no removal makes up for its row.
func (t *Transaction) tryReserveIdleDeletes() bool {
	growth, err := t.checkReserve(maxIdleMarkerBytes, func() int { return t.batch.idleDeleteCount * changeRowBytes })
	t.UsedReserveBytes += growth
	return err == nil
}

// countBackloggedEvents returns the number of destinations that would keep an event of m in a long backlog.
func (t *Transaction) countBackloggedEvents(m *mutation) int {
	version := m.added
	if m.edited != nil {
		version = &m.edited.Object
	} else if m.removed != nil {
		version = &m.removed.Object
	}
	if version == nil || len(m.key.bucket.Notifications) == 0 {
		return 0
	}
	types, isBacklogged := t.classifyChange(m, version), map[int]bool{}
	for _, rule := range m.key.bucket.Notifications {
		position := t.FindDestination(rule.Destination)
		if position >= 0 && t.EventQueues[position].Tail-t.EventQueues[position].Head >= maxTransientBacklog &&
			rule.MatchesKey(m.key.Key) && slices.ContainsFunc(types, rule.Events.Contains) {
			isBacklogged[position] = true
		}
	}
	return len(isBacklogged)
}

// takeReserveForRecord is the last check of a command that replaces the record former, which is nil for a new one.
func takeReserveForRecord[Record any](t *Transaction, former, next *Record) error {
	growth, err := t.checkReserve(maxReserveBytes, func() int {
		return len(codec.Marshal(next)) - len(codec.Marshal(former))
	})
	t.UsedReserveBytes += growth
	return err
}
