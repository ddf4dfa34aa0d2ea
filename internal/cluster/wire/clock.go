package wire

import (
	"context"
	"time"

	"photostore/internal/cluster/rpc"
)

// MethodReadClock is answered by every member.
var MethodReadClock = rpc.Method[rpc.Empty, ClockReading]{Name: "member.clock"}

// ClockReading is a node's wall clock.
type ClockReading struct {
	// Time is in milliseconds since the Unix epoch.
	Time int64 `cbor:"1,keyasint"`
}

// RegisterClockHandler serves MethodReadClock.
func RegisterClockHandler(server *rpc.Server) {
	MethodReadClock.Handle(server, func(context.Context, *rpc.Empty) (*ClockReading, error) {
		return &ClockReading{Time: time.Now().UnixMilli()}, nil
	})
}
