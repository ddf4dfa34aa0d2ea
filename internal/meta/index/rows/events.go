package rows

import (
	"encoding/binary"
	"slices"

	"photostore/internal/cluster/change"
	"photostore/internal/cluster/model"
)

// EventRow is a row of TableEvent: the events of one log entry for one destination.
type EventRow struct {
	Entry  change.Entry   `cbor:"1,keyasint"`
	Events []change.Event `cbor:"2,keyasint"`
}

// EncodeEventKey returns the key of the row in a queue whose last event precedes the sequence end.
func EncodeEventKey(queue, end uint64) []byte { return TableEvent.EncodeNumbers(queue, end) }

// FindDestination returns the position of a name in Destinations and EventQueues, or -1.
func (s *State) FindDestination(name string) int {
	return slices.IndexFunc(s.Destinations, func(other *model.Destination) bool { return other.Name == name })
}

// FindEventQueue returns the position of a queue's ID in Destinations and EventQueues, or -1.
func (s *State) FindEventQueue(id uint64) int {
	return slices.IndexFunc(s.EventQueues, func(queue change.Queue) bool { return queue.ID == id })
}

// ReadEvents returns the stored events of a queue from the sequence first on. It stops after the row with which
// it has minCount.
func (r *Reader) ReadEvents(queue, first uint64, minCount int) (events []change.QueuedEvent) {
	for key, value := range r.ScanRange(EncodeEventKey(queue, first+1), TableEvent.EncodeNumber(queue+1)) {
		row := DecodeRecord[EventRow](r, value)
		sequence := binary.BigEndian.Uint64(key[NumberKeySize:]) - uint64(len(row.Events))
		for _, event := range row.Events {
			if sequence >= first {
				events = append(events, change.QueuedEvent{Event: event, Entry: row.Entry, Sequence: sequence})
			}
			sequence++
		}
		if len(events) >= minCount {
			break
		}
	}
	return events
}
