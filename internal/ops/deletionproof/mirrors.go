package deletionproof

import (
	"context"
	"fmt"

	"photostore/internal/cluster/metaclient"
	"photostore/internal/cluster/rpc"
	"photostore/internal/cluster/wire"
)

func (c *checker) checkMirrors(ctx context.Context) (holders []Holder, err error) {
	status, err := metaclient.CallLeader(ctx, c.index, wire.MethodGetStatus, &rpc.Empty{})
	if err != nil {
		return nil, err
	}
	for _, mirror := range status.Mirrors {
		var reason string
		switch {
		case !mirror.ErasedUntil.Before(c.removedBefore) && c.HasCheckedDestinations:
			continue
		case !mirror.ErasedUntil.Before(c.removedBefore):
			holders = append(holders, Holder{KindDestination, mirror.Destination, fmt.Sprintf(
				"it has received the deletes, but may keep old versions; check it for the time %s, "+
					"and then give --checked-destinations", formatPresent())})
			continue
		case !mirror.IsUp:
			reason = "it is down; start it, or remove its directory and its copies and run `photostore mirror forget`"
		case mirror.HoldReason != "":
			reason = "it deletes nothing until `photostore mirror accept` has run"
		case mirror.FailedCount > 0:
			reason = fmt.Sprintf("it cannot send %d changes: %s", mirror.FailedCount, mirror.LastError)
		case mirror.DelayedCount > 0:
			reason = "it needs up to two periods of its --delete-delay"
		default:
			reason = "it is still sending or comparing the keys of that time"
		}
		holders = append(holders, Holder{KindMirror, mirror.Name, reason})
	}
	return holders, nil
}
