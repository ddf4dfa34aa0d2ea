package apply

import (
	"slices"
	"time"

	"photostore/internal/cluster/change"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/rows"
)

// An event is written in the transaction of its change, by the rules that its bucket has at that moment. A committed
// change therefore has its events in every copy of the index, and a refused one has none. Each destination has its own
// queue, so that one backlog holds no other destination's events.

// eventTrimInterval separates the range deletions of a queue, because each of them slows reads until it is compacted.
const eventTrimInterval = 10 * time.Second

// recordEvents follows the writes of m. version is the one that m has added, edited or removed.
func (t *Transaction) recordEvents(m *mutation, version *model.Object) {
	if len(m.key.bucket.Notifications) == 0 {
		return
	}
	for _, eventType := range t.classifyChange(m, version) {
		event := change.Event{
			Type: eventType, Bucket: m.key.bucket.Name, Key: m.key.Key, Size: version.Size, MD5: version.MD5,
			PartCount: version.PartCount, IsDeleteMarker: version.IsDeleteMarker, StorageClass: version.StorageClass,
			AccessKeyID: t.batch.command.AccessKey.ID, Position: t.batch.eventCount,
		}
		if m.key.bucket.Versioning != model.VersioningOff {
			if event.Version = version.Version; version.IsNullVersion {
				event.Version = model.NullVersion
			}
		}
		t.routeEvent(m.key.bucket, event)
		t.batch.eventCount++
	}
}

// classifyChange returns no type for a change that clients cannot see, such as a re-encryption.
func (t *Transaction) classifyChange(m *mutation, version *model.Object) (types []model.EventType) {
	add := func(eventType model.EventType, applies bool) {
		if applies {
			types = append(types, eventType)
		}
	}
	if put := t.batch.command.PutObject; put != nil {
		isCopy := put.EventType == model.EventCopy || put.SharedSource != nil
		add(model.EventCopy, isCopy)
		add(model.EventPost, !isCopy && put.EventType == model.EventPost)
		add(model.EventPut, !isCopy && put.EventType != model.EventPost)
		return types
	}
	add(model.EventCopy, m.kind == change.KindLink || m.kind == change.KindRewrite)
	add(model.EventCompleteUpload, m.kind == change.KindCompletion)
	add(model.EventDelete, m.kind == change.KindRemoval && !m.isExpiry)
	add(model.EventDeleteMarker, m.kind == change.KindMarker && !m.isExpiry)
	add(model.EventExpiry, m.kind == change.KindRemoval && m.isExpiry)
	add(model.EventExpiryMarker, m.kind == change.KindMarker && m.isExpiry)
	add(model.EventTransition, m.kind == change.KindTransition)
	add(model.EventPutTags, m.setsTags && len(version.Attributes.Tags) > 0)
	add(model.EventDeleteTags, m.setsTags && len(version.Attributes.Tags) == 0)
	add(model.EventPutACL, m.setsACL)
	return types
}

// routeEvent gives event to each destination once, with the ID of the first rule that selects it.
func (t *Transaction) routeEvent(bucket *model.Bucket, event change.Event) {
	for _, rule := range bucket.Notifications {
		if !rule.Events.Contains(event.Type) || !rule.MatchesKey(event.Key) {
			continue
		}
		position := t.FindDestination(rule.Destination)
		if position < 0 {
			continue
		}
		if t.batch.events == nil {
			t.batch.events = map[uint64][]change.Event{}
		}
		id := t.EventQueues[position].ID
		if events := t.batch.events[id]; len(events) == 0 || events[len(events)-1].Position != event.Position {
			event.RuleID = rule.ID
			t.batch.events[id] = append(events, event)
		}
	}
}

// editEventQueue returns a queue that the caller may modify.
func (t *Transaction) editEventQueue(position int) *change.Queue {
	if !t.ownsEventQueues {
		t.EventQueues, t.ownsEventQueues = slices.Clone(t.EventQueues), true
	}
	return &t.EventQueues[position]
}

// storeEvents runs at the end of a batch.
func (t *Transaction) storeEvents() {
	entry := change.Entry{Lineage: t.GetBranch(), Index: t.batch.index, Time: t.batch.time, Uptime: t.Uptime}
	for position, destination := range t.Destinations {
		if events := t.batch.events[t.EventQueues[position].ID]; len(events) > 0 {
			queue := t.editEventQueue(position)
			queue.Tail += uint64(len(events))
			t.setRecord(rows.EncodeEventKey(queue.ID, queue.Tail), &rows.EventRow{Entry: entry, Events: events})
			if backlog := queue.Tail - queue.Head; backlog > destination.MaxBacklog {
				queue.UnclearedLoss = queue.UnclearedLoss.Add(t.dropEvents(queue, backlog-destination.MaxBacklog))
			}
		}
		t.trimEvents(position)
	}
	t.batch.events, t.batch.eventCount = nil, 0
}

// dropEvents gives up the oldest count events of queue, which has at least that many.
func (t *Transaction) dropEvents(queue *change.Queue, count uint64) change.Loss {
	loss := change.Loss{Count: count, Since: min(queue.DeliveredUntil, t.batch.time), Until: t.batch.time}
	queue.Head, queue.UnreportedLoss = queue.Head+count, queue.UnreportedLoss.Add(loss)
	return loss
}

// trimEvents deletes the rows that have no event of the backlog.
func (t *Transaction) trimEvents(position int) {
	if queue := &t.EventQueues[position]; queue.TrimmedHead == queue.Head ||
		t.Uptime-queue.TrimmedAt < min(eventTrimInterval, t.GetGenerationInterval()) {
		return
	}
	queue := t.editEventQueue(position)
	t.writer.DeleteRange(
		rows.EncodeEventKey(queue.ID, queue.TrimmedHead+1), rows.EncodeEventKey(queue.ID, queue.Head+1))
	queue.TrimmedHead, queue.TrimmedAt = queue.Head, t.Uptime
}

func (t *Transaction) acknowledgeEvents(command *indexcmd.AcknowledgeEvents) {
	position := t.FindEventQueue(command.Queue)
	if position < 0 {
		return // An operator has removed the destination.
	}
	queue := t.editEventQueue(position)
	if command.Head > queue.Head && command.Head <= queue.Tail {
		queue.Head, queue.DeliveredUntil = command.Head, command.DeliveredUntil
	}
	if command.ReportedLoss == queue.UnreportedLoss {
		queue.UnreportedLoss = change.Loss{}
	}
}

// recordRestoreLoss tells every destination that changes between getStart and the time now may have been given up.
func (t *Transaction) recordRestoreLoss(now int64, getStart func(*change.Queue) int64) {
	for position := range t.EventQueues {
		queue := t.editEventQueue(position)
		loss := change.Loss{Since: min(getStart(queue), t.Time), Until: max(now, t.Time), IsRestore: true}
		queue.UnreportedLoss, queue.UnclearedLoss = queue.UnreportedLoss.Add(loss), queue.UnclearedLoss.Add(loss)
	}
}
