package deletionproof

import (
	"fmt"

	"photostore/internal/cluster/statusapi"
)

// listEventHolders explains why the metadata nodes have not erased a key. Their passes count only up to the oldest
// stored event, so they remain holders after a backlog has been delivered, until its rows have left their files.
func (c *checker) listEventHolders(destinations []statusapi.EventDestination) (holders []Holder) {
	for _, destination := range destinations {
		if destination.Backlog > 0 && destination.OldestEventTime.Before(c.removedBefore) {
			holders = append(holders, Holder{KindEventBacklog, destination.Name, fmt.Sprintf(
				"its backlog has keys since %s; repair the receiver, or run `photostore notify discard`",
				formatTime(destination.OldestEventTime.UnixMilli()))})
		}
	}
	return holders
}
