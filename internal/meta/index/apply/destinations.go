package apply

import (
	"maps"
	"slices"

	"photostore/internal/cluster/change"
	"photostore/internal/cluster/indexcmd"
	"photostore/internal/cluster/model"
	"photostore/internal/meta/index/rows"
)

func (t *Transaction) updateDestination(command *indexcmd.UpdateDestination) error {
	position := t.FindDestination(command.Name)
	switch {
	case position < 0 && command.Store != nil && !command.IsForced:
		return t.addDestination(command.Store)
	case position < 0:
		return model.Errorf(model.CodeNotFound, "no event destination has the name %q", command.Name)
	case command.Store != nil && !command.IsForced:
		return model.Errorf(model.CodeInvalidArgument,
			"the event destination %q already exists; give --replace to change its settings", command.Name)
	case command.Store != nil:
		return t.replaceDestination(position, command.Store)
	case command.Remove:
		return t.removeDestination(position, command.IsForced)
	case command.ClearLoss:
		t.editEventQueue(position).UnclearedLoss = change.Loss{}
	default:
		queue := t.editEventQueue(position)
		if count := min(command.DiscardCount, queue.Tail-queue.Head); count > 0 {
			t.dropEvents(queue, count)
		}
	}
	return nil
}

func (t *Transaction) storeDestinations(destinations []*model.Destination) {
	t.Destinations = destinations
	t.setRecord(rows.TableDestinations.EncodePrefix(), destinations)
}

func (t *Transaction) addDestination(destination *model.Destination) error {
	if len(t.Destinations) == model.MaxDestinationCount {
		return model.Errorf(model.CodeInvalidRequest,
			"the cluster has %d event destinations, which is the limit", model.MaxDestinationCount)
	}
	queue := change.Queue{ID: t.assignID(), DeliveredUntil: t.batch.time}
	t.EventQueues = append(slices.Clone(t.EventQueues), queue)
	t.storeDestinations(append(slices.Clone(t.Destinations), destination))
	return nil
}

func (t *Transaction) replaceDestination(position int, destination *model.Destination) error {
	previous := t.Destinations[position]
	if previous.GetKind() != destination.GetKind() {
		return model.Errorf(model.CodeInvalidArgument, "the event destination %q has the kind %s, not %s",
			previous.Name, previous.GetKind(), destination.GetKind())
	}
	if destination.Webhook != nil && previous.Webhook != nil && destination.Webhook.Secret == "" {
		destination.Webhook.Secret = previous.Webhook.Secret
	}
	destinations := slices.Clone(t.Destinations)
	destinations[position] = destination
	t.storeDestinations(destinations)
	return nil
}

func (t *Transaction) removeDestination(position int, isForced bool) error {
	if err := t.checkDestinationUnused(position); err != nil && !isForced {
		return err
	}
	id := t.EventQueues[position].ID
	t.writer.DeleteRange(rows.TableEvent.EncodeNumber(id), rows.TableEvent.EncodeNumber(id+1))
	t.EventQueues = slices.Delete(slices.Clone(t.EventQueues), position, position+1)
	t.storeDestinations(slices.Delete(slices.Clone(t.Destinations), position, position+1))
	return nil
}

func (t *Transaction) checkDestinationUnused(position int) error {
	name, queue := t.Destinations[position].Name, t.EventQueues[position]
	namesDestination := func(rule model.NotificationRule) bool { return rule.Destination == name }
	for _, bucket := range slices.Sorted(maps.Keys(t.BucketsByName)) {
		if slices.ContainsFunc(t.BucketsByName[bucket].Notifications, namesDestination) {
			return model.Errorf(model.CodeInvalidRequest, "the bucket %q sends events to %q; "+
				"change its notification configuration, or give --force", bucket, name)
		}
	}
	if queue.Head < queue.Tail {
		return model.Errorf(model.CodeInvalidRequest,
			"%q has a backlog of %d events; wait for their delivery, or give --force", name, queue.Tail-queue.Head)
	}
	return nil
}

// checkNotificationRules refuses rules that would have no effect.
func (t *Transaction) checkNotificationRules(rules []model.NotificationRule) error {
	for _, rule := range rules {
		if t.FindDestination(rule.Destination) < 0 {
			return model.Errorf(model.CodeInvalidArgument, "the rule %q names the event destination %q, "+
				"which does not exist; an operator creates it with `photostore notify add`", rule.ID, rule.Destination)
		}
	}
	return nil
}
