package wire

import "photostore/internal/cluster/rpc"

// MethodReadClock is answered by any member from release 0.4.0 on.
var MethodReadClock = rpc.Method[rpc.Empty, ClockReading]{Name: "member.clock"}

// ClockReading is a member's wall clock.
type ClockReading struct {
	// Time is in milliseconds since the Unix epoch.
	Time int64 `cbor:"1,keyasint"`
}
