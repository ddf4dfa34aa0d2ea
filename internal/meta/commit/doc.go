// Package commit decides when a metadata node may answer. It performs no I/O, starts no goroutine and reads no clock
// of its own, so the simulation runs it unchanged.
package commit

import "time"

// TickInterval is the time between two calls of Core.Tick, or of Search.Advance.
const TickInterval = 25 * time.Millisecond
