package statusapi

import (
	"fmt"
	"time"
)

// Clock describes the cluster time, by which the index dates every change.
type Clock struct {
	// Time is in milliseconds since the Unix epoch. It is zero in the report of a leader of release 0.4.0.
	Time int64 `json:"time_ms"`
	// OffsetSeconds is positive if Time is ahead of the metadata nodes' clocks, and negative if it is behind them.
	OffsetSeconds float64 `json:"offset_seconds"`
	// LifecycleLagSeconds is how far the date of the lifecycle rules is behind those clocks.
	LifecycleLagSeconds float64 `json:"lifecycle_lag_seconds"`
}

// FormatOffset returns a phrase such as "1m30s ahead of the metadata nodes' clocks".
func (c Clock) FormatOffset() string {
	switch offset := time.Duration(c.OffsetSeconds * float64(time.Second)).Round(time.Second / 10); {
	case offset > 0:
		return fmt.Sprint(offset, " ahead of the metadata nodes' clocks")
	case offset < 0:
		return fmt.Sprint(-offset, " behind the metadata nodes' clocks")
	}
	return "equal to the metadata nodes' clocks"
}
